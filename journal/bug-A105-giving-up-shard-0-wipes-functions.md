# A105. Giving up shard 0 can wipe the functions of every shard

**Open.** The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `accept lost-shards` for shard 0 can delete every library of functions from the sound shards too, and still says `Accepted`.

Promise: "The other shards keep their later writes", and the command's own words, "The other shards keep all that they have". Also P77.

Trigger: shard 0 is lost, and some client sends `FUNCTION LOAD` of any other library during the outage, as a game server does when it starts and retries. That load waits in the gateway, and so runs as soon as the shard serves.

**Cause.** `start_empty` (crates/node/src/backup/shards.rs) first opens the empty shard to clients, and only then copies the catalog to it. Shard 0 orders all changes to functions, and `Catalog::next` gives its catalog the time as its version. So the client's load makes a catalog that has only the new library, and is the newest. Every other shard adopts it in place of the real one.

**Test.** `A105_giving_up_shard_0_wipes_the_functions_of_every_shard.py` in `tests/bugs/cases`.
