# D200. `restore --shards` closes another cluster that missed the roll call

An independent check found it on 06706720. It is a sibling of [A109](bug-A109-backup-saves-another-cluster.md), and [entry 401](401-a-roll-call-before-each-command.md) foresaw the gap.

- **Promise:** a command "passes over any that has another `name`" (operations.md). P179.
- **Trigger:** the config lists a dead coordinator, whose address has passed to another cluster with the same secrets or none. That node is down as the command starts, and is back before the operator types `accept`. The restore is interrupted.
- **How it shows:** both clusters close. A second run opens only the one that was meant. The other gives `TRYAGAIN`, and its `status` asks for a restore of the same shards, which would replace their keys.
- **Cause:** `Admin::ask` (crates/node/src/admin/mod.rs) sends each order to every coordinator that the roll call did not leave out, and no order names its cluster. From reading, `drain` and `accept` do the same.
- **Fix:** that of [E202](bug-E202-status-speaks-for-another-cluster.md), since every order now carries the name. It does not carry the id, so a cluster of the same name that missed the roll call would still obey.
- **Repeated:** in every run. It holds if that node is back before the command starts.

**Test.** `D200_a_restore_closes_a_cluster_of_another_name.py` in `tests/bugs/cases`.
