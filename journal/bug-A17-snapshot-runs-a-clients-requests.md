# A17. A snapshot of the disks runs the requests of a client that has seen more, and they are called committed

**How it showed.** A native client committed credits of 100. The cluster was killed, and started from an earlier snapshot of its disks at the same addresses. The client's next credit of 1 was answered with a balance of 1,
and its wait said that all was committed.

**Cause.** [A5](bug-A5-client-outlives-a-restore.md) and [A11](bug-A11-snapshot-accepts-later-tokens.md) keep a client from taking the copy's *view*. But it went on sending requests by its old view, and the copy has the same id,
and can have the same world-line. Their versions were then judged by the lost history's cut. That lasted until [D8a](bug-D8a-hang-after-a-restore.md)'s search ended the client, and for ever in a gateway.

**Fix.** A link for requests names the worker's incarnation, as the client's view has it. Any other process answers `Busy`. So a request runs only on a process that belongs to a view which the client has accepted.

**Not chosen.** Sending nothing once a view has been refused would leave a race, since a request can reach the copy before its view reaches the client. Naming the era would stop requests at every change of leader.

**Tests.** `an_old_copy_in_the_originals_place_runs_nothing_for_a_native_client_that_has_seen_more` in `crates/cli/tests/wrong_disks.rs`, which failed before the fix, and `a_request_that_is_meant_for_another_process_is_not_run` in the worker's.

**Cost.** One more message on each link, and one test of a flag for each request. A worker's successor serves a client only once that client's view names it. The protocol changed.

**An independent attempt to break it** was by reading, and found nothing. Every request link is opened in one place and names its process, and a new process at an old address gets a new link.
