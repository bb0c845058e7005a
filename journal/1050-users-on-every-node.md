# Users on every node

`ACL DELUSER` changed one node's file, and was answered as if the user were shut out ([C691](bug-C691-a-deleted-user-logs-in-at-the-next-node.md)). Clients are told to treat the cluster as one server, so through a load balancer nobody even knows which node that was.

These options were weighed by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Only report a digest, and let `status` complain | The user still logs in |
| Keep the users on the leader's record | Nobody could be shut out while there is no leader. Hashes of passwords would be in etcd and on every witness. And the files, which operators edit and deploy, would be a second truth |
| Send the command on to every node | A stopped node never gets it. `<password` fails the second time on a shared file. A request that is overheard, or that a paused node reads late, brings back old rights |
| Number the changes inside the file | A deployed file has no numbers, so a node that is not yet updated would bring a deleted user back |
| A ledger beside the file, which nodes ask each other for | Chosen |

Each node keeps the last command's result for each user, with a version vector and the last 32 commands. It passes one on only while its own file still shows it, so an edit by hand is never undone by an older command. A request carries no change: it has the other node ask back, and so is harmless when late or replayed.

The first idea for two edits at once was that the later wins. But then a node that has missed a revocation spreads the old rights with its next edit of that user. The second was that the earlier wins, and the loser's node makes its edit again on top. That lost an edit which had been answered before the two met ([C930](bug-C930-an-older-edit-brings-a-deleted-user-back.md)). Letting a deletion win would have left the same hole for `off` and lost rights, and turning the user off at every conflict would punish a tool that edits at several nodes at once. So any node that sees two changes, neither of which follows the other, runs their commands again in the order of their times.

A node whose machine refuses connections to both its supervisor and its gateway counts as stopped, and fails no edit. It listens first, then asks the others, and only then starts its children.

**Limits.** A node that starts while no node with the change can be reached has its old users until one can. A firewall that rejects, and does not drop, makes a node look stopped. `status` shows each of these as a difference while it lasts. Edits that missed each other are ordered by their nodes' clocks. A node that is not yet in this one's config is waited for only once it has asked for changes, and for ten minutes after it last did.
