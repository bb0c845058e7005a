# 142. One memory limit for a node

**Problem.** `--max-memory` was split evenly among a node's workers. A worker that took a ninth shard would have refused writes while the node had room, so
with a limit nothing migrated ([journal 08](08-shifting-shards.md)). A careful operator, who sets a limit, therefore got the slower cluster.

**Options.** Only the last was built (`5aec520`).

1. *Give each shard an equal share,* which moves with it. Shards differ in size, and one large leaderboard would fill its share long before the node is full.
2. *Have the leader deal out shares* by the sizes in the workers' reports. Those are up to 200 ms old, so a client that had just deleted a key could still be refused.
3. *Let each worker read the others' sizes.* The supervisor gives a node's workers one word of shared memory each. A worker stores its bytes there before its
   replies leave, and adds up all the words before each batch. So whoever hears that a deletion is done can use the room at any worker.

**What had to be settled.**

- Several workers can each take a large write against the same free bytes. So one write may take only the free bytes divided by the workers, plus 2 MiB.
- A dead worker's successor starts with nothing in memory. If it published that, the others would fill the room that its shards need. So a
  worker's word does not fall while it is loading.
- No answer depends on the words. A stale one admits or refuses a write a little early.

**What it costs.** With a limit, each batch reads a cache line or two that other cores write. Without one nothing is mapped or read. A preloaded copy of a
shard is not counted, so a node can pass its limit by up to four shards for about a second. With `--max-memory 8GiB` the main job's workers ended with between
1 and 10 shards each, and a player took no more memory ([journal 141](141-bytes-for-each-player.md)).
