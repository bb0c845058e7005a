# 320. Trying to break the leader's and the commit's changes

A reader who wrote none of it went through the shorter inherited lease, the permit to seal, the fixes of E75, E76, D82 and D96, and the parallel loader. Reading found no flaw.

| Run on real processes | Result |
| --- | --- |
| Seven nodes with etcd and chains: 16 faults, 253,006 operations | No violation |
| Six nodes in three zones, with mirrors, chains and queues: 20 faults, 234,278 operations | One violation of `Progress` |
| Every data type, through two kills and a restart, with the loader's threads running | No difference in up to 19,867 keys |

**The violation is explained only by inference.** In seed 2162133663, a connection of GLIDE's to a durable cluster port got a reply at 59.237 s, and was closed 34 µs later. Nothing was sent again.
Every worker had been killed at 57.640 s, and the checker excuses a close only if the last reply came within a second of a fault.

Clients had been cut off from one node at 45.0 s. TCP's sixth retransmission comes about 13 s after a loss, so the reply was probably an old one, which the dead worker's socket delivered with its close.
The history does not say when its command was sent, so we could not confirm that. The check was left as it is.

**Not tried:** a leader that is cut off while the witnesses change. The shorter lease rests on its argument and on the simulator's seeds.
