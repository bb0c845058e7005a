# E164. One native client's broken link makes the cluster unhealthy, or empties a sound node

An independent check found it on real processes. The cause is from reading.

**How it shows.** One game server that cannot reach one worker makes a sound cluster unhealthy, and has that worker's node emptied.

Promises: `healthy` is true when every shard serves and has all its copies, P48 (no client harms another). The status blames a gateway and a node that are sound.

Trigger: a native client with the peer secret, which docs/operations.md gives to any that passes tokens, loses its path to one worker. All links between nodes work.

**Cause.** `worker/src/messages.rs` believes `Unreachable` from any holder of the secret, and reports it in a node's name. coordinator/src/leader/placement/reach.rs then avoids the node that was named, until 60 s after the last complaint.

**Fix.** Only a gateway's core reports or probes the workers that it cannot reach (`Core::report_broken_links`). The game server's own requests to that worker time out, as those of one without the secret do.

**Test.** `E164_a_game_servers_broken_link_empties_a_sound_node.py` in `tests/bugs/cases`.
