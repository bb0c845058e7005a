# A newcomer explains it back

Issue 30 asked for a test of the documents. An engineer who had seen none of the code read only the README and the page that walks through a trade,
and wrote down how a commit, a rollback and a failover work. They then read the detailed design and the code, and marked their own account.

The outline of all three was right. They listed 17 doubts, and about a dozen terms that were used before they were defined.

## What was misunderstood

| The reader believed or guessed | In fact | Why |
| --- | --- | --- |
| Every rollback begins with a flush | The leader skips it if every surviving shard depends on a failed one | The page was wrong. Its diagram showed a flush in the very case that has none |
| B persists its version because of that flush | Its timer had done so long before the leader gave up on A | The same diagram |
| A copy that lags fetches the rest before it loads | The load fails, and the leader tries the other copy | The page did not say |
| A report's "depends on A" is shorthand for A7 | It is literal. Only shards are recorded, and each dependency is rounded up to the version's own number | The rule that no version depends on a higher one was given with no reason |
| A receipt is kept for each session | A native client's are kept in a few reused slots, and a token's is released by its next request | "Caller" was never defined |

## What they could only guess

- That `--copies 2` means three copies.
- Whose silence the 675 ms measures, and so how a dead process is told from a dead machine. Heartbeats appeared only in the table of messages.
- Whether a commit waits for the witnesses, and for how many.
- What a new leader does about the old one's leases, and what happens if the leader's machine also served shards.
- How a session acknowledges a rollback.

Most of the undefined terms were in diagrams, which came before the text that explained them: native client, view, report, etcd, witness, lease, flush and fenced.
Each is now defined above its diagram, and the points above are answered. No second newcomer has read the result.

## The comments

The same reader went through the doc comments of `dpr`, `proto`, `membership`, `coordinator`, `worker`, `client-core`, `gateway` and `log`, and rewrote about
320 paragraphs of 3,000. Three habits made most of the riddles: a pronoun with no subject ("It has every decision so far"), a reason with no statement of what the item
does, and a metaphor ("at home", "on the view's word"). In `node`, `runtime`, `client`, `store` and `command` only the module headers were read.
All other comments were only searched for the old words.
