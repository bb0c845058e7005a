# A105. Giving up shard 0 can wipe the functions of every shard

The independent check of the operator's tools found it on 3dcb6e1e.

**How it showed.** A game server retried `FUNCTION LOAD` while shard 0 was lost. After `accept lost-shards`, every other library was gone from every shard.

**Cause.** The load ran on the empty shard before the command had copied the catalog there. Its version was the time, so all shards took it for the newest.

**Fix.** A change starts from the newest catalog of any shard, and versions are counted. See [371](371-the-newest-functions.md) for the cost.

**Test.** This bug's case.
