# Tests that changed together with their code

## The problem

Between 13c9553 and dd4aabc, many fault tests were changed by the authors of the code under them. Our rule is that a test may be replaced only if it was
itself wrong or the contract changed, and only by one as strict. Someone who had written none of it read every such change.

## A planted bug that random faults no longer caught

"Collect a spool that is still named" went unnoticed in 10,000 seeds. A worker used to collect a dead worker's spool as soon as its view called every shard served, which
an old view can do. It now waits for [fresh proof](64-proof-before-deleting.md), and a shard that is served has nearly always filed its blocks. (That is from reading the code; we did not bisect.)
The check of the markers is still needed when a shard is served and *cannot* file them, as on [a full disk](77-full-disks-and-bad-sectors.md).

| Option | Result |
| --- | --- |
| More seeds | 16,000 showed nothing |
| Switch the proof off too when the bug is planted | Only argued. It would show that one of two guards is needed, and not that this one is |
| A story: a worker dies over a full disk, the next serves reads, and the power fails | Caught on four seeds of six. A loss of power may bring back a file whose deletion was never synced |
| **The same, but the second worker is killed** | Caught on 20 seeds of 20 |

## Eased, and strict again

| Test | What was eased | Now |
| --- | --- | --- |
| `repairs::a_disk_that_stays_full_or_frozen…` | Healthy once in 20 s, where it had to be healthy at the end | The original. It also held on 120 runs of other seeds |
| `relays::workers_do_without_relays_that_cannot_reach…` | Players were added on one shard, and any shard's commit counted | The original was wrong: it failed on 6 seeds of 24, each time with no byte uncommitted. But the added players used only the coordinator's own node. Now each of the three reachable shards must commit |
| `long_jobs::guards_against` | A bug had to show on any of three seeds | On each. Two stories needed luck on one seed in 20, and no longer do (0 of 300, and 0 of 100) |
| `bounds::no_order_of_words_and_faults…` | The rig committed before it looked for a stuck connection | Only after `WAITAOF`, which may wait for ever |
| `a_backup_is_not_cut_off_for_the_chunks…` | A backup is now cut off only after 2 s, and the rig's time stood still | Time passes before the backup reads |
| `backup::a_backup_that_never_reached_its_cluster…` | A paused cluster replaced a stopped one, which is now refused at once | Both |
| `a_rollback_during_the_load_is_made_good` | The rollback moved from request 12 to 22 | At 2, 12, 17, 22 and 27 |
| The store's limits on copies and replies | Copies of a few huge elements, and an error that quotes a long option, were dropped | Both are back. A copy of 86 MiB used to succeed, and is now too much work |
| The Python and TypeScript tests | `committed` of a resumed session, and TypeScript's refusal of a second call, were dropped | The first is back for Python, and the second for TypeScript |
| `repairs::files_that_are_meddled_with…` | 2,000 seeds to show its planted bug, not 200 | Kept: at one seed in 110, 200 miss it after one change of the seeds in six. The seed that shows it must now pass without it |

The story of a disk that fails during a move took three wrong guesses: a slower disk, no spool, and a later end to the drain each left one to three seeds in 100 on which the bug did no harm.
It needed all three at once.

## Changed, and as strict

| Change | Why it stands |
| --- | --- |
| The gateway's tests, the players, both checkers and `outside/` expect `HALTED` and not a closed connection | The contract changed. They also check more: nothing runs behind the failure, even after the fault |
| `ROLLBACK` is matched with advice after its fields; 127.0.0.1 has two more ports | The contract changed |
| A command's time runs from its arrival | The contract changed: a client's timeout need only be longer than the gateway's |
| `tokens.rs`: a `DO` of a write gets `INDOUBT`, not `TRYAGAIN` | [A weaker answer](75-a-repeated-do.md), and the only true one. Reads keep the old test |
| `halt.rs`: `Stale` is sent again, and ends in `TRYAGAIN` | The test is newer than 13c9553. The attempt was the first, so it did not run |
| `worker/tests.rs`: a repeat after a release is refused, where it ran twice | Stricter |
| The model of retries, and the rules and properties of receipts | The old configurations have no repeats, and so no excuses. They gain a property. Expiry moved to `receipts.rs` |
| The simulator's night is shorter | It is still the retention and 10 s, and the retention changed |
| Token players that repeat a `DO`, and the checker's rule for them | They excuse only [the documented exceptions](../docs/clients.md#a-repeated-do), and only for an operation that was repeated |
| A plain write that gets `TRYAGAIN` may have been seen | Only if a rollback could have come between, and it must not survive |
| The plain players stay out of runs with a timeout of 500 ms | Those runs keep their old load. [The unfairness](80-the-fast-and-durable-ports.md) that they showed is real, and not fixed |
| `outside/limits.py` and the parser: an `LPOP` with too long a reply changes nothing, and a command that is too large keeps its connection | The documented rules changed, and each outcome is still checked exactly |
| `bad_input::a_full_disk_commits_nothing_more…` leaves 2 MiB | A full disk now refuses the write that the test needs answered. The write still meets `ENOSPC`, and a new test has no room at all |
| `log/tests/stories.rs`: a load from a full disk succeeds | That is the fix. It still writes no file |
| `wrong_disks::swapped_disks_are_refused_untouched` waits for the killed processes | The same assertion. It passed 60 times of 60 on a loaded machine; the cause of its one failure is still unproven |
| The fault decks gained faults, and the workload deletions | Nothing was taken out |

## What the whole check found

One thing wrong in the system, and two in the checks.

- Two simulator seeds of a second 20,000 never became healthy. A witness whose file of marks had a bad sector went on to a spare, but had nothing for a bad sector in the spare. It now goes on to
  the next numbered file each time, and both seeds pass.
- One seed of the first 20,000 (7018922 at 1cb256f) broke `NoOrphan`. A repeated `DO` was answered and lost, and its first attempt then ran, which is a documented exception. The player
  excused that only on hearing `ROLLBACK`, and here its token expired first. It now excuses both, and the seed passes on that commit.
- `outside/` deleted a running node's directory, and failed when the node wrote a file meanwhile. It now deletes again.

## A limit that one more run showed

At ce822f8, seed 18 of `every_promise_holds_through_random_faults_when_every_job_is_long` showed `committed` going from 787 to 783. It has two nodes and one copy, so one witness's mark is enough to
announce a change. The store went back, and at the same instant a bad sector took node 0's marks. Node 1 did not object, so the old store was taken.

The contract already excepts an emptied witness among two, and now names a bad sector in the marks too. The random faults never harm a disk together with the store, but this story broke sectors behind
their back. It now keeps their rule, and still breaks marks at other times. **That narrows the test, and the system is unchanged.** To close the gap, a coordinator would have to wait for an operator whenever one of
two witnesses has lost its marks across a restart, or commits would have to stop when either node does. Both were only argued.

## A second reading, from dd4aabc to e5950d8

Again by someone who had written none of it.

| Eased, and strict again | Now |
| --- | --- |
| The token player excused any `BADTOKEN` after a repeated `DO`, and kept it from the checker | The old rule was wrong, as above. But the excuse now holds only in runs where a token may expire |
| `a_node_that_is_not_stopping_yet_stops_once_it_is_drained` checked one large key, where it had checked a counter on every shard | Both |

| Change | Why it stands |
| --- | --- |
| Tests pinned to `--on-crash rollback` | That is the behaviour that they were written for, and their assertions are the same. CI runs the simulator and the fault runner in both modes. `outside/` takes one at a time, and its default is `rollback` |
| Tests pinned with `--min-checkpoint-ms`, read just before they were merged | They need work to be uncommitted when the fault comes, and would prove less without it |
| `bad_input` and `procedures` pause the supervisor too | Only while the disk is filled, or it would kill the worker that the test is about. The 5 s pause in `bad_input` is still watched, now in both modes |
| The hold by `ptrace` accepts that its worker was killed | `recover` is meant to kill it. The fault must still cost no rollback, and with `rollback` a kill would cost one |
| `nothing_is_saved_in_the_mount_point…`, and the `data_dir` test of a clone | Each keeps every assertion, and gains some |
| `long_requests_take_turns…` expects `Deferred` | The refusal has a new name. The same requests must run at the same times |
| The Rust scenario driver has a timeout | A call could wait for ever, and now fails the scenario after 30 s. The trade through an outage now meets real timeouts |
| Two stories in `long_jobs` got slower disks and no spool | They make the planted bug do harm on every seed |
| `every_promise_holds…when_every_job_is_long` harms no marks together with the store | It is narrower, and stands only because the contract names the limit. See below |

Could the system refuse there instead? A witness would have to tell a bad sector from an empty disk, which is easy. But the coordinator cannot tell an old store from a sound one, so it would have to refuse both.
A cluster of one or two nodes would then wait for an operator after any restart that met a bad sector in the marks, and other fault tests require it to recover alone. That needs a procedure and a decision about the
contract, so it was only argued. **The gap is open:** with two witnesses, those two faults at once can lose committed work. Three nodes close it.

## One stalled disk, two rollbacks

A change of the seeds made `one_stalled_disk_costs_one_rollback…` fail on seed 9. A shard with nothing unpersisted showed no stall, so it stayed in service when its neighbour was evicted, and its next write cost a second rollback.

| Option | Verdict |
| --- | --- |
| Judge the stall by the listing that each copy is asked for every second | Only argued. It would pass in the simulator, but a real listing comes from the kernel's cache, and a frozen disk answers it |
| Evict every shard on the same disks | Only argued. One shard's bad file would cost busy neighbours their uncommitted writes |
| **Evict those on the same disks that have persisted nothing for half the limit** | Chosen. The coordinator already knows that from their reports. A shard that refuses writes cannot stall, and stays |

An idle shard never starts a rollback, and its worker [keeps it in memory](76-memory-is-a-copy.md) as after any eviction. The price is that it answers no reads until its disk does.

With that, the story had one rollback on each of 1,000 seeds.

## A wait that started its timeout again

Two seeds of 2,500 with `recover` (5000823 and 5001592 at 30d4f52) found a stuck connection on a gateway that had just woken from a pause. We first blamed the grace of a plain lane that moves, but a trace showed none.
It was a token's `SESSION WAIT`, which took a whole new timeout to confirm its figure. It now gets a quarter, like any other overdue command, and both seeds pass.

## Independent checks of three later changes

- **`disks_that_change_places_lose_nothing`.** Its workload, its seeds and its final check of the data are as they were. It is easier in one way: a shard that was served from the wrong disks
  may have its files copied back by hand, and the story does not ask whether it really committed there. That cannot hide a deletion, since only files that still exist are copied. The planted bug
  must be caught with four nodes in place of three, and with six.
- **`may_doubt` in the checker** (by reading). It excuses only what it excused before, less a token that was made after the fault, and less a shard at which a `RETRY` has pinned a receipt. It is stricter.
- **`outside/limits.py` and `mistakes.py`** (by reading). The bounds on a deaf client's socket moved with the documented limit, and are as far apart as before. That rule now sets a long timeout,
  so it leaves shedding at the default one to the gateway's own tests. The rule of the full gateway asserts more than it did. The added `sync` mends the check's own copy, and eases no assertion.
