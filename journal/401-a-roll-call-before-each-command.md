# 401. A roll call before each command

A config names its cluster only by `name` and addresses, and an address can pass to another cluster with the same secrets (A109).

| Option | Verdict |
| --- | --- |
| Put the cluster's id in the config | It is made at founding, so every existing config would need a new step |
| Check `name` in each link's handshake | It covers every native link. But two clusters may both be called `main`, and `import` uses a Redis port |
| Believe the config's coordinators | The reused machine may be one of them |
| Ask every node for its name and id first | **Chosen.** One place serves every command, and it sees when the config mixes two clusters |

Nodes with another name are left out. If the rest disagree, the command refuses, since a majority may be the machines that have moved.
A backup or restore then accepts only the id that was found.

It costs a link to each node, and a second if one is silent. An operator's config must now have the nodes' `name`, which mattered only with etcd before.

Two cases remain. A cluster of the same name that has taken every address which answers cannot be told from the one that was meant. And a machine whose first worker
is silent during the roll call is not left out, so its coordinator or gateway may still be asked.
