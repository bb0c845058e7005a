# Three wrong answers that are limits

A scene is a limit only if no server could tell it from a harmless one, and the same script fails on Valkey. That replaces the test of [645](645-the-arguments-and-limits-checked.md), which counted any refusal as a fix.
A refusal that also hits the harmless scene only moves the harm to a program that follows the manual.

Each run is `.ci/bugs` with these options, once, against Valkey 9.1 and 5b7b3ecf.

| Bug | Tidemark | Valkey |
| --- | --- | --- |
| B149 | `--variant limit B149`: the stock is -1 | `--variant valkey B149`: the stock is -1 |
| B140 | `--variant limit B88`: one `INCR` ran 9 times | `--variant limit --control B88`: it ran 9 times |
| B122 | `--variant limit B122`: GLIDE counts 0 of 100 keys | `--variant valkey B122`: it counts 75 of 100 |

## B149

[The scene](bug-B149-restart-parts-a-watch-at-a-gateway.md): ioredis sends `WATCH` and `GET`, a rival changes the key, and the connection ends. ioredis reconnects, and sends `MULTI`, `DECR` and `EXEC`.

**The harmless scene.** The first program exits when its connection ends. A second on that host, with the same library and user, connects and sends the same transaction, which never had a watch.
Every connection carries the same bytes at the same times, since ioredis names neither its process nor an earlier connection. A server must run both transactions or refuse both.

| Way | Why not |
| --- | --- |
| Record watches in the store, as workers' ports do | It refuses both. Beside a neighbour's open watch and with no fault, 6 of 8 unwatched transactions failed. A client whose address changes still escapes |
| Judge only a connection's first transaction by those records | Argued. It refuses fewer, but still both of these |
| Refuse `WATCH` from such libraries on these ports | Argued. It ends the scene, and every program that watches with `retryStrategy: () => null`, as the manual advises. Those send the same bytes |
| Let a stop wait for the watch to end | Argued. It needs a timer, and does nothing for a kill or a broken link |

The session port does refuse both, since it makes these libraries say `SESSION BEGIN` on each connection that writes. The other ports exist for clients that say nothing.

## B140

[The scene](bug-B140-long-pipeline-repeats-on-the-fast-port.md): `redis.asyncio` cannot write its pipeline within 5 s, so it hangs up and sends it all again.

**The harmless scene.** The same program with `socket_timeout=None`, or with the blocking client. It sends the same greeting and pipeline, and the scenes first differ at the hang-up.
Take a pipeline that is longer than the server can store, plus what it can run in 5 s. Before the hang-up, the server has these choices, and each applies to both scenes.

| Choice | The scene | The harmless scene |
| --- | --- | --- |
| Slow the client, as the fast port and Valkey do | Its start runs again | Succeeds |
| Discard and refuse the excess, as the session and durable ports do | Gets errors | Gets errors |
| Run nothing until the end has been read | Never ends | Never ends, since nothing marks the end and the pipeline does not fit |

A repeat cannot be recognised afterwards either, since a second run of the program has the same bytes. Keeping the excess on disk would only raise the length.
The second choice is one line. But the manual has promised since 0.3.0 that such a load is not refused on the fast port, and no other port takes it. So each choice has a port.

## B122

[The scene](bug-B122-client-knows-only-juniors-flushes.md): a client has listed masters A, B and C. D joins, and becomes the senior once the others have restarted. The client asks A, B and C, and adds up.
Another client on its host listed the slots after D joined.

**The harmless scene.** That other client asks A, B and C, and then D. The restarts ended every earlier connection, and a new one names only a host, a library and a user.
So until D is asked the scenes are the same, and A, B and C must answer before that, since a client may ask one master at a time.
Clients on that host may hold the lists ABCD and ABC, and from the restarts BCD, ACD and ABD. Each list's answers must add up to the whole, so a master that some list lacks must say 0. Every master is lacked by one.
The scene in which a client skips a senior that has just died is simpler: the juniors answered before anything was wrong.

| Way | Why not |
| --- | --- |
| Each master counts its own keys, as Valkey's do | It gives 75 in this scene, and is also wrong whenever a shard moves between two calls |
| Every master counts the whole cluster | Every sound client counts each key several times |
| A junior that is older than the senior gives an error | It refuses the harmless scene too, and for ever after one rolling restart |
| The same, until that host has listed the slots | The neighbour hides this scene. It would catch a client that is alone on its host, which we do only for [redis-py](542-a-list-that-may-lack-the-senior.md), since that lists again by itself. For others it needs a record of listings that outlives restarts, or sound clients get errors after each |
| A new port for a master at each restart | It changes the scene, so that an old list reaches nobody. Firewalls and every old list depend on fixed ports, and it does nothing for a senior that dies |

So the argument is exact for a client with a neighbour, and for a senior that dies. A server that logged every listing could refuse a lone client. That is one more guess by host, and was not built.

## A second reader's verdict

Each variant was run again once, on Valkey 9.1 and on this release.

| Bug | Tidemark | Valkey | Verdict |
| --- | --- | --- | --- |
| B149 | The stock is -1 | The stock is -1 | A limit. The two scenes have the same bytes |
| B140 | The `INCR` ran 10 times | It ran 9 times | A limit. They have the same bytes until the hang-up, and the start has run by then unless the harmless load is refused too |
| B122 | 0 of 100 keys | 75 of 100 | A limit, with two reservations |

B122's proof needs the lists BCD, ACD and ABD, and its case does not stage clients that hold them. A server that kept A as the senior through its restart would pass that script, and fail a client that listed while A was down.
So no server is right in every such scene, but another could be right in this one. And our answer is further off than Valkey's, since it misses every key and not one master's.

## Tests that changed

- B140's expected failure in the gateway now asserts that the fast port slows such a client and refuses nothing.
- B149's case now plays the session port, and B122's judges a client with a fresh list, and the durable port. Their old scenes are the variants above.
