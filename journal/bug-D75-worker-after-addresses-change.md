# D75. A restarted worker never rejoins once the coordinators' addresses have changed

**Fixed.**

**How it showed.** Five nodes restarted in turn, each with its name at a new address. A worker of the first was then killed. That cost a rollback, and its successor never joined.

**Cause.** A supervisor resolved names once, and gave those addresses to every process that it started. Running workers heard of the new ones from the coordinators, and a successor could reach none to ask.

**Fix.** A thread of the supervisor resolves the other coordinators' names every two seconds, and each new process gets the latest. The same scene now costs no rollback.
Resolving at each start was rejected, since a slow name server would then turn a worker's death into a rollback. So was resolving every node, which is quadratic in a large cluster.
A running worker still does not follow an only coordinator to a new address.

**Test.** `a_restarted_worker_finds_a_coordinator_whose_name_has_moved_to_a_new_address`, in `crates/cli/tests/procedures.rs`.
