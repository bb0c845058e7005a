# 202. Waiting instead of guessing

**Problem.** Three open bugs lost confirmed writes with no error. In each, two pasts leave the same bytes on every disk that can be read, and the cluster served the likelier one.

| Bug | The likely past | The other |
| --- | --- | --- |
| [A28](bug-A28-old-disk-of-an-only-witness.md) | The first of two machines lost power | It confirmed writes alone, and went back to a snapshot |
| [A29](bug-A29-snapshot-while-etcd-is-down.md) | A blackout broke etcd | Every machine went back to a snapshot, and etcd is only out of reach |
| [A48](bug-A48-back-out-to-an-older-copy-and-a-slow-clock.md) | The store went back to before an upgrade | The upgrade was backed out, and the earlier release confirmed writes |

## Options

1. **More evidence.** Those entries list what was tried: a note outside the directory, a note that a witness was passed over, times, counts, and votes over marks. Each left a narrower case, and D42 and D45 came of them. None can close a case in which the bytes are equal.
2. **Wait, with no way round.** Built first. With two nodes and a dead disk on the second, that node can keep no record, so nothing commits, and its shards cannot be drained out of its memory. The story `shards_that_are_only_in_memory_over_a_full_disk_are_saved_by_a_drain` showed it. So a plain wait can lose data too.
3. **Wait, and let an operator who knows the past say so.** Chosen. `status` names the command, the command says what it risks and asks first, and it is refused unless the cluster is waiting for just that.

## The rules

- **A28.** With one copy and no etcd, no change is announced until a node other than the store's has it. A drained node still counts until the coordinator starts with a config that lacks it.
  A record whose only witness is the store's machine is claimed only once every other node has reported. `tidemark accept one-witness` waives the first rule until another witness accepts a change, or the leader restarts.
  This deleted the order in which two witnesses were asked, the note `passed-over`, the entry `store-node` and `Standing::Old`.
- **A29.** A coordinator does without etcd only if some witness has run since it accepted its record, or etcd can still be read. `tidemark accept no-etcd` counts only while the command runs.
- **A48.** A witness's record never replaces a store from before there were terms, nor one that was upgraded from another point. If the store is empty, the disks that answer must agree on that. This deleted `back_out.rs`, `bare_marks` and the comparison of times.
  A store of 496776a is not refused so. That release writes terms and eras, so what it does after a back-out is judged like any other history.

## What it costs

| Scene | Before | Now |
| --- | --- | --- |
| Two nodes, one copy, no etcd: the second is down, or its disk stalls | The first's shards go on after about a second | Nothing commits until it is back, an empty node takes its id, or an operator accepts |
| The same, and the second is drained | It can be stopped | The first must restart with a new config first |
| The same, with nothing wrong | A commit waited for the first's witness | It waits for the second's, a round trip away. Not timed |
| A second node is in the config, and has never joined | The first starts | The first waits for it at its next start |
| Two copies: a blackout, and etcd does not come back | Served after ten seconds | Waits for etcd or an operator |
| The store goes back to before an upgrade from 253b789 | Written again | An operator deletes it |

With three nodes, two copies or a working etcd, one failure costs what it did.

## What is left

A machine that goes back, config and all, to when it was the whole cluster is a snapshot of every disk. It serves until another node joins it.
If a back-out's store is lost too, and the nodes that it ran on are down, nothing shows that it happened.

## Wrong guesses

- "The nodes in the config" were first taken to be the founders and the rest. But `founders = 2` stays when node 1 is deleted, so the first machine waited for it for ever. The simulator's story had changed both, and only real processes showed it.
- The waiver first ended once another witness had the newest change. In an idle cluster the node that had just stopped still did, so the command said `Accepted` and changed nothing. That witness must now answer.
- Every witness's first record was taken as news about the upgrade, so a claim read its store again for nothing. Now only a disagreement is.

## Tests that changed

The expected failures of the three bugs pass under their names. That of A28 can no longer confirm a write alone, so it now puts back a disk from when the cluster had one node, and a new test demands the refusal of the write.

| Test | Change |
| --- | --- |
| `the_machine_with_the_store_commits_nothing_alone_if_there_are_two_other_nodes` | Now `…_if_there_is_another_node`, with two nodes and three |
| `an_only_witness_beside_the_store_grants_no_lease_…` | Now `a_snapshot_from_when_it_was_the_only_witness_is_not_claimed_…`, which allows no claim at all |
| `an_old_disk_of_the_machine_with_the_store_is_not_taken_…`, and the two of passing a witness over | Now `a_snapshot_of_the_machine_with_the_store_lacks_nothing_…` |
| The four of an old store beside a lagging witness | Their planted bugs went with the rule. The rollback's bound is 950 ms again, from 1.5 s |
| `the_first_of_two_machines_waits_with_a_store_and_a_record_…` | Now `…_rejoins_with_…`, since it cannot have gone on alone |
| `with_one_copy_a_whole_machine_that_is_older_…` | The old shards are refused, where the whole claim was |
| Those in `wrong_disks.rs` and `procedures.rs` that leave one node of two | They follow the new steps for removing it |
| The stories of A18, D39, D33 and of shards that are only in memory | An operator accepts the risk. D39's plants the old rule to make its two claims |
| `a_tail_that_no_disk_takes_…`, and the stock clients' `test_a_silent_shard_…` | Three nodes, since two now wait for the one that is stalled |
| The outside check's drain of one of two nodes | It must be told to keep that node running |
| `nodes_that_have_been_let_go_…` | Seed 2 came to miss the planted bug, as 3 of 32 did before. The story must now hold on nine seeds, and each three must catch the bug |
| The standby's tests of back-outs | What was "only old" must now be refused |
| `an_earlier_releases_mark_is_not_hidden_by_an_older_one_from_a_fast_clock` | Deleted with the comparison of times |

## The independent check

It ran real processes, followed `status` and the manual, and judged each reply by the writes that had been confirmed.

| Scene | Result |
| --- | --- |
| Node 1 flaps, or the coordinator is killed, around `accept one-witness`, under load | No wrong answer in seven rounds, and no waiver reached the next outage |
| The second of two nodes is lost, before or during a blackout | The steps in `status` brought the first's shards back |
| Node 0 goes back to a snapshot from 50 or 300 ms after node 1 first started | It waited for node 1, and its shards were then refused |
| `accept no-etcd` as etcd returns, and with one empty disk | No wrong answer |
| The same from snapshots | Refused if etcd was first. Otherwise the later writes are lost, as the command warns. The leader then wrote over etcd's record too |
| 496776a on upgraded data, and a whole back-out and second upgrade | Refused with nothing lost, and no wrong answer |
| A back-out on two nodes of three, and a second upgrade | No wrong answer, but the third is never refilled. That is [D82](bug-D82-disk-left-out-of-a-snapshot.md), which 496776a has too |
| D75's scene | The worker rejoined with no rollback |

`accept one-witness` is not offered if the first node's only worker has restarted since the second node went, or if one of its shards is damaged. That is right, and the manual now says so.

The changed tests were read against their earlier forms. Each demands a refusal where it allowed a guess, or reaches the same checks by the new steps.
`a_node_that_is_not_stopping_yet_stops_once_it_is_drained` no longer requires the drain to succeed, since that of a second node now fails by design. It still checks the data.
