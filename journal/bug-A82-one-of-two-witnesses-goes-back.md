# A82. One of two witnesses goes back with etcd, and the other's confirmed write is dropped

**Fixed.** The independent check of the leader and its witnesses found it on 3dcb6e1e.

**How it shows.** With two machines, one copy and etcd, restoring the machine that has etcd silently drops a confirmed write from the other machine's sound disk.

Promises: P54 (contract.md: "If the coordinator's store comes back older than anything that was announced, the cluster repairs it, or refuses to serve and says why") and P1. The stated limit is for *most* witnesses going back, and here it is one of two.

Trigger: machine 0 runs node 0 and a one-member etcd, and is snapshotted. A write to a shard of node 1 is confirmed just as the power fails, machine 1's a moment before machine 0's. To hit that moment, etcd is paused for 0.1 s. Machine 0 comes back from its snapshot, and machine 1 with its own disk.

**Cause.** With one copy, either of two witnesses may accept a commit alone (`Quorum::needed`, witnesses/quorum.rs). alone.rs forbids that for the machine with the store, but only if the store is embedded: `other_nodes` takes any etcd to be on other disks.

**Fix.** Both of a pair accept each change, with etcd too ([340](340-former-witnesses.md)).

**Test.** The simulator's `on_an_operators_word_the_leader_of_two_nodes_goes_on_without_the_other_until_it_restarts`. Also `A82_one_of_two_witnesses_goes_back_with_etcd_and_the_others_write_is_lost.py` in `tests/bugs/cases`.

**Cost.** With one copy and etcd, two nodes stop while either is down, until `tidemark accept one-witness`.
