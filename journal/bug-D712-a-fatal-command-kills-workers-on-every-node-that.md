# D712. With followers, one fatal command kills workers on several nodes

**Open.** An independent tester of other testers' leads found it in 0.4.0. No fix has been tried yet.

- **How it shows.** One command that crashes its worker killed three to six workers, on several nodes, before it was refused.
- **Cause.** The suspects are in one worker's memory, and the shard goes to its follower after each death.
- **Likely fix.** Hand the suspects on with the shard.
- **Work-round.** None is needed unless a command crashes a worker.
- **Test.** The case `D712_a_fatal_command_kills_workers_on_every_node_that_follows.py`, which is expected to fail.
