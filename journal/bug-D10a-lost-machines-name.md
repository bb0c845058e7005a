# D10a. No node started once a lost machine's name was gone

**How it showed.** One machine of three was destroyed, and its host name with it. No other node could be started again, and `status` failed with "cannot resolve".

**Cause.** A name was allowed to be missing only if its node ran no coordinator.

**Fix.** A config can be used while any coordinator's name resolves. Names are not resolved again: if the machine comes back, its coordinator
introduces itself, as in [D10c](bug-D10c-unknown-coordinator.md).

**Test.** `a_config_can_be_used_while_the_name_of_any_coordinator_resolves` in `node/cluster.rs`.

**Cost.** A mistyped name of another node is a warning, and no longer an error.

**An independent attempt.** A review found nothing.
