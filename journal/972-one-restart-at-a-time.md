# 972. One restart at a time

**Problem.** Two runs of `tidemark restart` at once each found every other node ready, and stopped two. A node still seems ready while its gateway finishes its work, for up to 10 s.

| Option | Why not, or why |
| --- | --- |
| A lock file | The two may run on different machines |
| One lock for a whole run | A run that waits for a sick node would keep out the `restart` of that node, which may be the cure |
| The leader judges readiness and grants in one step | It knows neither the config's nodes nor their processes |
| A turn for each node, which ends when its workers are new | Two commands share the turn for one node, and the slower may order it again after the turn has passed on |
| **The leader gives one command the turn, which then looks again** | Chosen |

A command asks only once nothing else is in its way, renews the turn while its node is stopping, and gives it back when that is ready. The turn of one that is killed runs out after 20 s.
The only node of a cluster needs none, since it may have no leader to ask.

**Test.** `a_second_command_stops_no_node_while_the_first_is_stopping_another` fails on the build before.

**Left.** The turn is in the leader's memory. If the leader fails for another reason while a gateway is slow to stop, a waiting command may ask its successor before the first has renewed. Both stops are still clean.
So they are if a command is suspended for 15 s just between its last look and its order.
