# 381. Python's clients do their own I/O

Six bugs came from letting redis-py's connection write and read for a session (D125, D127, D128, D129, E134, E162). Its calls block on one socket,
so a batch's waits added up, a large write went unwatched, and nothing was read during a write. Its parser also raises some errors from inside an array.

| Option | Verdict |
| --- | --- |
| Give redis-py a subclass of its parser | It replaces the parser during the handshake, differently in each version. It would fix only D125 |
| A thread for each server in a batch | Every batch would pay for threads, and a large write would still go unwatched |
| A watchdog thread that shuts a silent socket down | It must outlive forks, and still nothing is read during a write (E162) |
| Let redis-py connect, and then use the socket without blocking | Chosen |

redis-py still does URLs, TLS, passwords and conversions. We depend on two private names of its connections, `_sock` and `_reader`. Replies are read by
hiredis if it is installed, and otherwise by fifty lines of our own. Connecting blocks, so a short-lived thread does it, and a new connection costs up to 1 ms more.
Over TLS and without hiredis, a single blocking call took 74 to 80 µs of processor time, against 63. A call in a batch took about 28 µs, as before.
That was two runs each, on a busy machine.

A wrong guess: with a shard down, 6,000 commands took 15 s, and we blamed a limit on each connection's requests. Sixteen connections took 15 s too, and ten commands 12 s.
A batch moves in rounds, and the call that lists the slots falls one round behind. So it can take twice a plain call's time, whatever its size.

## When to leave a silent gateway

Watching every attempt would be simplest. But on a link where a handshake and a `PING` take over a second, every gateway would then be dropped in turn.
So a call waits out a gateway's timeout only if every other was silent too, and its patience covers that. The old rule watched only the first round,
and only while 3 s were left.
