# B5b. In an outage the gateway stopped reading, and stock clients timed out while they wrote

**How it showed.** With one node cut off, writes of 12 MB pipelines timed out after their start had run. redis-py sent them again, so some `INCR`s ran twice.

**Cause.** A thread that was short of memory started 16 KiB of a connection's commands in each quarter of the timeout, and read no faster. That does not open a TCP window. A large command that waited for room had no deadline.

**Fix.** A connection whose commands have advanced by less than 512 KiB in a second reads up to 64 MiB ahead. If that or the thread's room is full, and a command has lately timed out, its oldest unstarted commands are
*shed*: only their kinds are kept, and each is refused in its turn (`gateway/intake.rs`). An overdue command gets no more time if its shard has just let another time out, so the pipeline is soon answered.
A large command waits for room only until its timeout. When a thread holds too much input, the connection with most has it shed, where it used to be dropped.

**Tests.** `in_an_outage_every_pipeline_can_be_written_and_is_soon_answered` and `a_large_command_that_waits_for_room_is_read_meanwhile_and_refused_in_time` in `crates/server/tests/gateway/intake.rs`.

**Cost.** Shedding also refuses commands for shards that are well, and some before their own timeout, which is the open bug [E40](bug-E40-refused-before-the-timeout.md). A command's time runs from when it is read, so those read far ahead have only a quarter of it left for a second fault.

**A wrong turn.** Any backlog restarted the commands' time, as the client's own delay. With a backlog of only 64 KiB, the errors themselves did that, and 12,000 commands were answered 900 at a time. A backlog that is read at once no longer counts.

**An independent attempt to break it.** A review found that a command could be shed before its kind was known, which is [B15](bug-B15-partial-command-shed-as-data.md). It also checked that shedding always frees enough input to end.
