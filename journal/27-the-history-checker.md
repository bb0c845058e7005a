# The history checker and the fault runner

## The problem

A checker that sees only clients must decide which operations survived. Replies do not say: an answered operation can be
rolled back, an unanswered one can land, and a session whose connection broke is never told. Then it must check
linearizability, which is NP-hard in general, on millions of operations.

## Options

These were argued, not measured.

- **A general search (Knossos, Porcupine) over whole keys.** Each operation of unknown fate can double it, and after a crash
  even answered operations have unknown fates.
- **Lists only, as Elle does.** Exact and linear. But an append cannot fail and overwrites nothing, so it would test neither
  undo of an overwrite nor the replay of a failed `DEBIT`, which is the case that a shop cares about.
- **Pair every write with a push to a log, in `MULTI`.** A token session cannot send that, and a failed debit would then be a
  write, which hides the very bug: a receipt kept only when data changed.
- **Chosen: make every reply name its writers, and retire each key after 32 operations.** A list holds its writers' ids. A
  wallet keeps coins in its top bits, and each credit or debit also adds one to two bits of its own. So a balance is the set
  of writes in it, a write applied twice shows as a 2, and debits still really fail. Registers are overwritten with ids.

Survival is then a closure, not a search: start from what was reported committed or is in the final read, add what each of
those follows in its session or observed, and object if any of it is known lost. That is promises 1 to 4. Only the survivors
go to a Wing and Gong search, key by key, where a set of operations is one machine word.

## What it cannot see

- A read that nobody was told about, or an overwritten register write that nobody observed, has no provable fate. It is left out.
- A retry may rightly give a new reply if a rollback undid the first attempt. So the two are compared only when no fault that
  can roll back is near, or when the duplicate was sent after the retry's answer. A write applied twice is caught regardless.
- For 5 s after a fault, rollbacks and timeouts are excused. So the runner also has calm spells, and for the faults that must
  cost no rollback it compares the world-line before and after. With `--cluster` it knows no faults, and checks neither.
- The final read is not atomic, and an abandoned attempt may still land. The runner reads until two passes agree.

## Real faults

kill -9 keeps the page cache, so it cannot show a missing fsync. Each node gets an ext4 filesystem in a file. For a power loss
the runner stops the node's processes, shuts ext4 down without flushing its journal, drops the node's packets so that no FIN
gets out, kills, and remounts. That loses unsynced metadata and cached data. It does not tear a sector or reorder writes inside
the device; the simulator does. All nodes share one clock, so skew is the simulator's too.

Mounts and firewall rules are in the runner's own namespaces, its children die with it, and a frozen disk is held by a shell
that thaws it when its input closes. Release builds abort on a panic, so destructors alone would not have cleaned up.

## Can it fail?

Besides a hand-made history for each rule, five bugs were patched into a release build, one at a time, and run with `--seed 1`.

| Bug | `tidemark chaos` with | Caught as |
| --- | --- | --- |
| The log is not synced | `--faults power-loss --seconds 10` | Shards refuse their short logs, and the cluster never heals |
| Requests carry no dependency | `--faults kill-worker,stall --seconds 15` | Promises 1, 2, 3, 4 and 6 |
| Native writes leave no receipt | `--faults reset --seconds 5` | A write applied twice |
| A shard accepts an old world-line | `--flood 200000 --shards 128 --nodes 2 --workers 2` | A write told lost survived |
| Sessions are never held back | `--faults long-stall --seconds 30 --shards 256 --rate 4000` | Promise 5 |

My wrong guess was that the last would show in any stall. On 16 busy shards it did not: each soon depends on the stalled one,
and stops at its own one-second bound. It takes quiet shards for a session to move on to, so long runs include such a shape.
