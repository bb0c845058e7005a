# 635. Telling a damaged shard from an old one

**This was built, and then taken out.** An independent check showed that it took snapshots of different ages for damage, and let them confirm writes (A156, D196).
That is worse than the outage which it mended. The rest of this entry is the attempt.

**Problem.** The store has a commit that no disk has heard of, and one of its shards does not load. Either every disk is from a snapshot, and nothing may serve ([A85](bug-A85-disks-etcd-shows-to-be-old-confirm.md)),
or a power cut fell within that commit and one shard is damaged, and the rest must serve ([D182](bug-D182-after-power-cut-one-damaged-shard-stops-all.md)).

| Option | Verdict |
| --- | --- |
| End the wait once another shard has loaded that commit | Argued. An idle shard's version rises with no write, so it loads from any snapshot. That is A85's own scene |
| Wait only if the store knows the commit to have been announced | Argued. It learns that up to half a second later. A snapshot, one confirmed write and a blackout would bring A85 back |
| End the wait once a shard has loaded that the commit wrote to | Argued. A snapshot may be taken within the commit, and the damaged shard may be alone in it |
| **Compare the failed copy with the witnesses' own record** | Chosen |

**The rule.** Logs are synced before they are committed, so a snapshot has each log as far as its own record says. A copy that lacks any of that is damaged.
It shows nothing about the disks' age, and counts like a copy whose node is away. A copy that has all of it, and lacks only what came later, is awaited as before.

A witness now also reports a record that is one commit older than the store's, and a failed load says which offset it lacks.
The rule is off if the store knows that a later commit was announced, since files that were copied one by one may have a record that is newer than their logs.
It is also off for a record that the disks were given after they started.

**Check.** A85's case was run with a blackout in place of its clean stop, straight after the one write. It held in 3 of 3 runs with one copy, and in 3 of 3 with two.

**Costs.** A shard's state is a byte longer. A witness that is one commit behind sends its whole record during a claim. No stored format changes.

**What it does not give.** A shard that lost only the interrupted commit has the very files that a snapshot would have, so the others wait for an operator.
If a snapshot lacks only the store's last commit, and every shard that this wrote to is also damaged on it, the other shards serve, as they do when those shards' nodes are away.
The earlier record is only in the first leader's memory. Keeping it in the store was not tried.
