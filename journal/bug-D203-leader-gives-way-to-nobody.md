# D203. A leader gives way though no standby can follow

An independent check of [D201](bug-D201-pauses-mislead-a-leader-about-lost-packets.md)'s fix found it on b3a5e38c. That fix brought it in.

- **Promise:** the contract's "Progress".
- **Trigger:** every link loses large packets, as with a wrong MTU on the switch.
- **How it shows:** no shard serves for as long as that lasts. Before that fix, small writes were confirmed throughout.
- **Cause:** a leader whose probes are lost gave way even if it could commit, but each standby is as cut off.

**Fix.** That part was undone, which leaves [D206](bug-D206-leader-that-loses-large-packets-stays.md).

**Test.** `D203_a_leader_gives_way_though_no_standby_can_follow.py` in `tests/bugs/cases`.
