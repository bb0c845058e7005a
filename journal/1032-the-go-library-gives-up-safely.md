# 1032. The Go library gives up safely

Goroutines share connections, so one caller's giving up must reach the gateway without harming the others.

## An abandoned write (A625)

| Option | Outcome |
| --- | --- |
| Close the connection | Every other caller's `Do` on it would end in doubt |
| Close it once no live caller waits | Their replies wait for the same paused gateway, so the hang-up would come too late |
| Close only the sending side | Built first, and wrong twice. While replies flow the gateway takes the client to be there (A913). Once they stop it fails every write on the connection (E911) |
| Share only among like deadlines | Argued. Nothing foretells a context that is cancelled by hand, as an HTTP request's is |
| Cancel one write by name | Argued. It needs a new command, which a paused gateway might read after the write |
| A connection to itself for each `Do` that may write and be given up | Chosen. It is reset when the call ends. At most 256 are lent for each lane, and more calls wait, since a stall must not use up a gateway's connections |
| The same for `ChainOnce` | Not needed, since it can be sent again. Orders share a connection, and one that is given up resets it. The others go again at once, each alone, so that hasty callers cannot starve them |

A shared connection is kept until the order is 50 ms old, since most replies are about to come, and that is half of the shortest usable lease.

## A late order (B629)

A session's `RETRY` begins an order that has not run, and no command asks only for a receipt. We thought of retrying a harmless command in its place, to learn from `BADTOKEN` that the order had run.
A read leaves no receipt that would fence a late attempt, so that was not built. The doubt is final instead, which costs the session after half an hour of doubt at the usual seconds.

## A map in an action (B641)

| Option | Outcome |
| --- | --- |
| Match kept commands in any order | A replay reaches members that the first play never did, before the kept ones. Those look like an action that has diverged, and to run them could pay twice |
| A slice of pairs | `for name := range fields` would still compile, and give numbers |
| An opaque ordered type | Chosen. Every old use fails to compile |

## A gateway that is cut off, and a shard that is down (D722, D723)

| Option | Outcome |
| --- | --- |
| Probe with `SESSION INFO` | A new token is answered from the gateway's own view, so it shows nothing |
| More connections | With a dead call every 40 ms, nearly every call joins a connection that has one and is not yet seen to be stalled |
| Learn late slots from replies | A dead machine has thousands, and a late chain blames its sound shards too |
| Ask the gateway | Chosen. `TIDEMARK DOWN` lists the shards that are out of service, and is refused by a gateway that is out of touch |

It is asked only while some reply is 250 ms late, at most four times a second for each server. The options but the last were argued, and not built.
