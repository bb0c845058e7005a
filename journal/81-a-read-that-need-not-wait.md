# A durable read that need not wait

**The problem.** The durable port answers once all that a command saw is committed. A request names the shard's open version, and waiting for that would make every read
cost a commit, though most keys were last written long ago. The shard has to say which version last changed the keys that were read. A miss counts too, since the
key may have just been deleted, and a deleted key has no entry to carry a mark.

**Options.** These were argued, not measured. What decided it is that the main job writes millions of times a second and never uses this port.

| Option | Cost to every write | Trouble |
| --- | --- | --- |
| A version in each entry | 4 to 8 bytes for each key | Deletions need tombstones, or every miss waits |
| The last version for each of 16,384 slots | a store, often a cache miss | On a busy shard every slot is recent, so every read waits |
| A table of recent keys, kept by writes | a hash and a cache miss | Paid by clusters that never read from it |
| An index of the undo, made when a read asks | none | Chosen |

The undo of each uncommitted version already names every key that it changed, deletions and expiries included, and is dropped at exactly the right moment, by a commit or
a rollback. So the index hangs on the undo, and needs no upkeep. A read indexes whatever has been added since the last one, and then looks in each uncommitted version, of which
there are usually two or three. Under steady durable reads each write is therefore decoded once more. The first read after a long stall decodes all that is uncommitted,
which is not charged to the bound on a request's work.

The reply has one version for a whole request. So a request that begins with a read takes no writes, and a cold read never waits for a write that is behind it. Two reads in one
request do wait together.

**A bug.** At first the shard looked at the end of its execution of the request. Seed 652 of that day's simulator showed a durable `GET` answered in 0.4 ms with an increment that
was then rolled back. A shard whose disk is full sets its open changes aside while it serves a read, so that the read can be undone if it expires a key. The lookup ran in that
gap, and found the open version empty. It now runs after they are put back.

**Checks.** On real processes, with commits stopped, reads of cold and missing keys are answered while those of a written, a deleted and a large deleted key are not. The
simulator catches the planted bugs "overlook a sealed change" and "answer before the commit".
