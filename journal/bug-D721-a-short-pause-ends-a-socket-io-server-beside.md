# D721. Beside a bulk load, a pause of 1.5 s ends a socket.io server

**Fixed.** An independent tester of the gateway found it. 0.3.0 did not have it.

- **How it showed:** while four other connections pipelined reads, a pause or a cut of 1.5 s gave a `PUBLISH` `INDOUBT` at once, and the server's process exited.
- **Cause:** after a gap, a connection is read to its end in search of a hang-up. Under pacing it was read only half a share ahead, and its writes were refused if that was not its end.
- **Fix:** BullMQ's and socket.io's connections are read out whatever the load.
- **Tried:** reading any other connection 64 KiB ahead first. That read a flood into memory, which its test forbids, so those are refused as before.
- **Test:** the case of D721.
