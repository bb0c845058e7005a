# A937. Under uvloop a cancelled pop takes a job, and a call whose connection breaks hangs

**Fixed.** An independent tester of this round's fixes found it. It came with the fix of [A810](bug-A810-a-cancelled-pop-takes-a-job-after-a-fork.md), and was in no release.

- **How it showed:** on uvloop, which uvicorn picks by default, a job that was pushed a second after a cancelled `BLPOP` vanished. After a restart of the gateways, a pop of 2 s had not ended 45 s later.
- **Cause:** a failing connection first shut its socket down. uvloop gives a stand-in for the socket, whose `shutdown` raises `TypeError`. So no caller was answered, and the connection stayed open. No test had used another loop than asyncio's.
- **Fix:** the library shuts down a duplicate, which is a real socket on either loop, and does so after it has answered the callers.
- **The same mistake elsewhere,** found by reading uvloop's source:
  - The stand-in forgets its number when the transport closes, but not if the transport is freed first. A forked child could then have replaced another file's descriptor. The library now forgets a socket as it hangs up.
  - A transport that has closed already gives no socket. That is now a failed connection.
  - uvloop's clock stands still while a task computes, so a call after a long computation looked that late, and timed out at once. The library now reads the system's clock, as asyncio's loop does.
- **Cost:** one more descriptor for a moment at each hang-up. If there is none, the connection is only closed.
- **Test:** the case of A937, for the first two symptoms. CI installs uvloop for it.
