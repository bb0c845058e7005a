# B61. A clean restart made stock clients run writes twice

**How it showed.** Nodes were restarted in turn, as the guide says, with no fault. Default redis-py ran 32 to 76 writes twice in eight restarts, with no error.

**Cause.** The gateway died at once on SIGTERM, with the replies that it was withholding. The workers then committed those writes, and the clients sent them again.

**Options.** Only the last was built.

| Option | What it leaves |
| --- | --- |
| Start nothing, deliver what is owed, and close | It cuts a pipeline in two. redis-py then repeats all of it, answered commands included |
| Close when all that has come is answered | A long pipeline comes in pieces, and the fast port answers each before the next |
| Close when the client has paused | A busy client never pauses, since each reply brings its next command |
| Refuse everything that comes | Every busy client gets errors, where reconnecting gives it none |
| Hold back the last byte of the replies until the client has paused | See below |

**Fix.** A client that waits for its replies cannot begin a pipeline without that byte. So whatever comes belongs to the current one, and a pause of 250 ms ends it.
Eight short pieces in a row show a client that does not wait. Such a client repeats only unanswered commands, so it is ended between two. The gateway's `stopping.rs` has these rules.

The process exits only when each client's kernel has acknowledged its replies. A command that reached a closed socket would bring a reset, which destroys whatever that socket still held.

**Measured.** Three nodes with two copies, on a machine with a load average of about 400.

| Run twice | Before | After |
| --- | --- | --- |
| Single `INCR`s of redis-py, in eight restarts for each port | 32 to 76 on the session port | 0 of 37,946 |
| Its transactions, and pipelines of 6 to 3,001 commands, on all ports, in six restarts | 35 of 3,072 | 0 of 4,646 |
| ioredis with a write every 5 ms on each port, in the same run | 50 of 9,978 | 0 of 14,980 |
| Those two, with SIGTERM sent to each of the node's processes | 35 and 50 | 0 and 0 |

**Tests.** `stopping.rs` in the gateway's tests has each rule on each port. The file of that name in `crates/cli/tests/gateway` has the signals and the slow readers.
Its `a_signal_to_the_process_group_leaves_no_write…` failed before the fix. The simulator never stops a gateway cleanly, so no bug is planted.

**Cost.** In the run with pipelines, a stop took 0.9 to 4.7 s, where it took 0.4 to 0.7 s. The ports are closed for all that time, so five calls used up their retries and got `Connection refused`, where none had.
A client that reads nothing holds a stop for 10 s. So does one that never pauses and always sends over 1 KiB at a time, and that one gets errors for the last 5 s.

**What is left.** A client that pauses for 250 ms exactly between two commands of a pipeline is taken to have ended it. One that has not read its replies in 10 s loses them.

**An independent check** stopped gateways under redis-py (sync and asyncio), ioredis and slow readers, on all ports. None of those ran a write twice. It found and fixed two faults:

- ioredis 6 acts on a reply without its last line's end, so one held byte did not make it wait. With automatic pipelines, each stop took 10 s, and gave each connection some 20,000 `INDOUBT`s.
  Four bytes are now held. Such a stop takes 0.3 s, and gives no error.
- A gateway that was itself paused for 250 ms took that for its client's pause, and cut the pipeline although its next piece was in the socket. A pause now counts a millisecond later, after another read.
  So the tests' pauses are a millisecond longer.

The guess by size remains, and errs both ways. A pipeline that is written in eight pieces of under 1 KiB is cut, as a raw socket showed, though no library did. And ioredis with a stream of
1,500-byte commands still gets 5 s of errors. The manual says both.
