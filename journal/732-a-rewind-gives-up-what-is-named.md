# 732. A rewind gives up only the shards that are named

**Problem.** With one copy, a rewind passed over a log that fell short if no store seemed able to do better ([D168](bug-D168-one-damaged-shard-makes-rewind-refuse.md)). That guess lost sound shards twice, in A118 and A124.

| Option | Verdict |
| --- | --- |
| Always refuse | It brings D168 back |
| Ask at the prompt | Argued. `--yes` would answer it, and the command cannot read other machines' logs |
| **`rewind --without SHARDS`, which each refusal prints** | Chosen. `backup` has the same option |

The store keeps the named shards, as `rewound-without`. A coordinator waits for every log's answer before it refuses, so that its command names them all. A named shard whose log is sound loads as usual.

**Kept.** A shard whose only disk is wholly empty is still passed over, since that is the manual's step for a lost machine and no log is judged. So is A124's check, for both kinds: if another node has the shard's files, the store is refused.

**Cost.** One more run of the command. The case of D168 now requires the refusal, and runs what it prints.
