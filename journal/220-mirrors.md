# Mirrors: the design

## The problem

Under dense traffic every open version depends on every other. On 32 nodes, losing one rolls back 57% of all sessions, and pausing one after another for 0.3 s
takes everybody's commit p99 from 48 to 283 ms. Mirrors are optimistic logging: an owner streams its tail to another machine and replies at once, and a session
does not pass on what only one machine knows. The rules come from a Python model with five rules and 41 planted flaws. This entry maps them onto the code.
[221](221-what-mirrors-cost-and-their-rivals.md) has what they cost, and [222](222-mirrors-under-faults.md) what they gain and how they were tested.

## Words

The model's *position* is here a **sequence number** (`Seq`), since `Position` already names a place in a log. It is a version and a **part**. A part is what one
publication of the tail adds to one version of one shard.

## The five rules

| Rule | Where it is |
| --- | --- |
| 1. A reply names its sequence number | `Source::seq_of_reply`. A receipt holds no part, so a repeated write is answered `Deferred` until its version is mirrored or committed |
| 2. A session waits, and is judged by it | `Session::{record_in, unmirrored, note_mirrored}`. Only the last request keeps its part |
| 3. Streams, and stopping a mirror | `Source` at the owner, `Mirror` at the other end, `CutFinder::record_stream` at the leader |
| 4. An offer stands | `CutFinder::offer`, and `finder/offers.rs` |
| 5. Held shards | `Cut::{reaches, end_of, held, rounded_up}`, and `CutFinder::roll_back` |

Where the model leaves a choice, or we part from it:

- **Parts count publications, not writes.** All the replies of one turn share a part. The mirror could not acknowledge less than a packet anyway.
- **An offer needs every shard,** which is the model's option X. The tail has no dependencies, so the stream is the tail's bytes unchanged, and a read takes no new part
  unless it is its version's first. The cost is that one silent shard with no mirror holds back every offer. Under dense traffic it would anyway.
- **Every stream begins the same way,** the first too. The model records a stream with each epoch and world-line, so the leader must choose mirrors. Here the owner chooses,
  since it is the one that sees a mirror fail. It seals, begins the stream, and asks to have it recorded once the sealed version is committed. Until then its sessions
  wait for commits. Before its first stream a shard answers with `Part::ANY`, for which nobody waits. So the only switch is in the worker, and clients and leaders need no setting.
- **A session also waits on the same shard.** To go on there it would need a part in each span, and three million sessions hold several spans each. A gateway's lanes keep
  a sequence number for each batch, so they never wait.

- **A worker has one mirror for all its shards,** so a turn costs one packet. At most two frames are unanswered, and later pieces gather behind them.
- **The leader stops a mirror only if it agrees.** A shard is suspect once it is 15 ms behind a version that was due, and also behind the median shard. Its mirror pings the owner, and stops after
  20 ms of silence. The leader insists after a third of a lease, or when the owner fails. So an owner whose disk is slow for a moment keeps its stream.

Considered and dropped: numbering versions in steps of 2^k, with parts in the gaps. Every comparison with a cut would then be right with no change, in tokens and
lanes too. But a span has 48 bits for a version. With k = 16 they would last five days at 10,000 commits a second.

## The traps

| Trap | Answer |
| --- | --- |
| Lanes and waits | Keep a `Seq` in place of a version, and judge a loss by `Cut::reaches`. `Cut::covers` still means the whole version, so a caller that knows nothing of parts is only late to see a commit |
| Durable reads | Name the newest part if the last change is in the open version, and else the whole version. Naming the whole open version would be wrong: a lane runs again all that is behind a lost read, and a write there may have survived |
| Pins of `RETRY`, and chains' replies | No change. They are held until their whole version commits, and otherwise are sent again and meet their receipts |
| A token from elsewhere | It carries the last part. Every session asks the owner, so a token needs no case of its own |
| A token's commit point | It must rise with every commit, and a cut that only adds a part to a held shard raises no version. So a cut counts its partial commits, and the point includes the count |
| Chains' steps | A chain is a session whose client is its home. A step's result counts once the step is mirrored or committed |
| The flush | A failed shard whose mirror lives no longer excuses its dependents from the flush. Its offer has usually stood for most of a lease, so the flush is one persist. Nobody waits for a load or the fence |
| Partial blocks | A job outside any replica's stream appends blocks after a position that the copy can recover. The log is a hash chain, so a partial block is only a sibling of the whole one. A prune keeps any file that reaches past the owner's committed position |
| An offer's disks | It names the copies that synced it, and the leader counts those that the placement counts. No copy of a held or offered shard is retired |
| Backups and rewinds | A backup skips a cut with held shards. A rewind rounds the cut up, as a rollback does |
| A paused mirror | The owner takes another once an acknowledgement is 40 ms and three round trips late. It tries other zones first, and goes on looking while it has to make do with its own. Two mirrors at once are not modelled |
| Packets | An acknowledgement is passed on only to a client that has asked |

## Formats

With no stream ever begun, every stored byte is as before.

- **A cut** is its highest version and runs of `(shards, lag)`. No run had zero shards, so each held shard adds one such run, with `part << 16 | shard`. One more, for shard 0xFFFF, counts the partial commits. That serves the wire, the store and recovery cuts.
- **The record** gains an entry `streams`, written first when a stream is recorded. A stream is `(world-line, epoch, number, the mirror's incarnation)`.
- **A token** ends with its database and its last part, if it has such a part.
- **A log** is unchanged. A partial block is sealed as a successor seals a tail.
- **A reply** with a part has an outcome code of its own, and ends with eight bytes: the part in which it ran, and the last that is mirrored.
- **Messages.** Owner and mirror: `Begin`, `Pieces`, `Trim`, `Received`, `Ended`, `Ping`. Mirror and replica host: `Keep`, `Kept`. To the leader: `RecordStreams`, `Offer`. From it: `StopMirror`, and `Change::Stream`. Client and owner: `AwaitMirror`, `Mirrored`.

An earlier release would read a held cut or a token's part wrongly. So the release that first has mirrors must have higher numbers for both formats than the last. They had been raised already.

## The model check

`crates/dpr/tests/model/mirror` drives the real `Session`, `Versions`, `Source`, `Mirror`, `CutFinder` and `Cut`, the last through its encoding. It checks safety, progress with no help from a mirror, and the benefit.
Its 21 scenarios have 1.6 million states, and the whole takes 95 s of processor time.
It catches 35 flaws, which stand for 36 of the model's 41, since one rule here stops a restarted mirror from both offering and acknowledging. The other five:

- "A read takes no new position" and "the stream lacks the edges of reads" are no flaws once an offer needs every shard.
- "The owner feeds both streams": a `Source` has one stream.
- "The whole block replaces the part at once" is about the log, which never replaces a block.
- "Serve before the fence" is an old rule, which the simulator already plants. So this model does not check that keys are linearizable.

A first version delivered each piece of a stream in a step of its own, and one scenario had 4.5 million states. What a mirror has received shows only when a session asks or the mirror is stopped, so pieces now arrive only then.

## What is left

Mirrors are built for every client, behind the setting `mirrors`. Before they become the default with two copies:

- The check of the promises and 200,000 fresh seeds must pass with them on.
- The main job's reply p99 is over 1 ms with them.
- An offer needs every shard to keep two copies. So a second fault within a repair may still roll back everybody.
