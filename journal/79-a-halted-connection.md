# A halted connection, and what stock clients hide

**The problem.** At 13c9553 the gateway closed a connection after `TRYAGAIN`, `INDOUBT` or `OOM`, so that a credit could not run behind its
unexecuted debit ([20](20-the-gateway.md)). Every check agreed, because every check spoke the raw protocol and stopped at the close. Real
libraries take a close for a network fault. With default options, ioredis 6.2 reconnected and sent the credit on a new session, and redis-py 8.2
sent its whole pipeline again, ten more times, with no fault but a full shard. Closing caused what it was meant to prevent.

**Options.** These were argued, not measured.

- Close, and tell users to turn retries off. The default stays dangerous, and the default is what people run.
- Refuse only what was already pipelined, and then go on. The gateway cannot tell which commands the client wrote before it read the error.
- Keep the connection, and refuse every data command until the application says `SESSION RESET`. Chosen. No library sends that by itself.

The price is that a pool on the session port keeps a halted connection for ever. A pool has no session to protect, so it belongs elsewhere.

**Timeouts are the second way to a resend.** redis-py gives up after 5 s, which was also our timeout, so it always won the race. Ours is now 3 s.
That was not enough, since our time ran from when a command's *turn* came, and afresh for each shard that `DBSIZE` or `FLUSHALL` visited.

| A command's time runs from | Trouble |
| --- | --- |
| its turn | Two slow commands take 6 s, and a cluster-wide command may be silent for 3 s a shard |
| its arrival | A pipeline that is merely long, or is behind a `SESSION WAIT`, gets `TRYAGAIN` with no fault |
| its arrival, but at least a quarter of the timeout from its turn | Chosen. One slow command and one dead shard take 3.75 s |

Arrivals are noted once for each millisecond in which input came, and not for each command.

**Every other close.**

| Where the gateway closed | Now |
| --- | --- |
| No view in time, an expired session, a request that a worker refuses whole | The session is halted |
| A command past 64 MiB, or past a million arguments | It gets an error, and its bytes are discarded as they come. Redis takes 512 MiB, so applications do send these |
| Broken framing, a wrong password's limits, too many clients | Still closed. No stock client sends the first, and nothing has run before the others |
| A reply from a worker that cannot be parsed | Still closed, since half a reply may be written. Only a broken worker does it |
| A thread's buffers pass 256 MiB | Still closed. Replies that a client does not read cannot be taken back. Redis does the same with `maxmemory-clients` |

One stall is left too: a client that writes over 16 MiB of commands while it ignores over 16 MiB of replies waits until its own timeout.

**A silent reconnect.** If a gateway dies between a debit and its credit, and the debit is rolled back, a default client reconnects, the credit runs on a
new session, and `SESSION WAIT` says that all is committed. I looked for something better than a warning.

- Recognise the returning client. Nothing names it: its port is new, and its handshake is the same as any other process's.
- Refuse the session port to clients whose `CLIENT SETINFO` names a library that reconnects. That also refuses those that were set up safely.
- Require a `SESSION BEGIN` that no library would repeat. It is sound, but then no stock tool works at all, which the contract promises.
- Make the change visible. `CLIENT ID` is Redis's usual way, but ours began at 1 in every process, so a restarted gateway gave the same id again.
  Ids now start at random. Done, as a check for libraries that cannot be told not to reconnect.

So on the session port it remains a matter of settings, which [clients/stock](../clients/stock/README.md) gives and tests by running the page's own code.
My wrong guess there was that `retry` and `single_connection_client` would do for redis-py. Reading its source showed that it connects again before the next
command whatever `retry` says, and that a pipeline takes a second connection. It takes a connect hook that refuses the second time.

**Checks.** The history checker and the outside check now require `HALTED` where they required a close, and their sessions go on asking before they reset. The
simulator fails any run in which a gateway closes a connection of its own accord, and catches the planted bug "go on after a halt".
