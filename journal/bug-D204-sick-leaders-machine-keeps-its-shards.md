# D204. A leader's machine that loses large packets keeps its shards

An independent check of [D201](bug-D201-pauses-mislead-a-leader-about-lost-packets.md)'s fix found it on b3a5e38c. That fix brought it in.

- **Promise:** the contract's "A sick machine loses its shards".
- **Trigger:** the leader's machine loses large packets, and the leader cannot give way, as with no etcd.
- **How it shows:** the machine is never named. Once it is mended, sound nodes are kept out.
- **Cause:** a host that lost probes of the leader was held against nobody. But here every host loses them, by the leader's own fault.

**Fix.** That part was undone. A narrower rule also passed this case, but once D203's cause was gone, none of 30 seeds needed it.

**Test.** `D204_a_leaders_machine_that_loses_large_packets_keeps_its_shards.py` in `tests/bugs/cases`.
