# 103. What a token's command costs, and a seal that had grown with it

**Problem.** The target for `bench --client resp` is 6M operations a second on 32 cores, load included, so an operation may take 5 µs of processor time in all. Concurrent token
commands had just been built, and never profiled. **The target is missed.** [Entry 104](104-dividing-the-cores.md) has the rates; this one has the work for each operation.

**How we looked.** `perf record` of a small run (150,000 sessions, two workers, one gateway thread) on a busy machine, where only shares mean anything. The workers had 41% of the samples, the
gateway 34% and the generator 21%. A third of the gateway's went on the token, and a third of the workers' on receipts.

## The token

Every command reads one token and writes another. Writing one made three allocations, and its vector grew by doubling. Reading made two.

| Option | |
| --- | --- |
| Buffers on the stack, and spans read one at a time | Done |
| SipHash-2-4 with a 128-bit tag, in place of keyed BLAKE3 | Done. It is a MAC made for short messages. The tag is as long, and the key is half of the cluster's 256 bits. The format byte is signed, and says which MAC to check, so tokens of 13c9553 are still read |
| AES-CMAC | Argued. It is quick only where the processor has AES, and needs a key schedule kept beside the view |
| Remember the tokens that this gateway gave out, and skip the check | Argued. Among 3 million, a look-up is a cache miss, which costs more than the MAC |
| A shorter token | Argued. Of its 52 bytes, 32 are the id and the tag |
| A writer for postcard that makes no call to copy each number | Done here, where those calls were the largest of the copies, and for receipts. Not measured alone; entry 75 found it worth little for receipts |
| Base64 with SIMD | Done, with `base64-simd` |

## The seal

With call stacks, the top of the workers' profile was not where we had guessed. A version kept only the *ids* of the receipts that it changed, and looked each one up again when it was sealed,
50 ms later, from cold memory. On 32 cores at 2.2M/s that look-up had 0.43 of a core. Over 16 workers it comes to 1.3 ms at each checkpoint, before any writing, and a worker answers nothing meanwhile.
A native client has a few slots, so this had never shown.

It matters more than its share, because replies keep their order. A pause of *one* worker holds up *every* connection that pipelines tokens.

| Option | |
| --- | --- |
| Prefetch in the seal | Argued. The writing would still be done in one piece |
| Keep each changed receipt's index | Argued. A removal moves the newest entry, so most indexes would be stale |
| Write every change out as it is made | It would log each long reply, although most are released within their version |
| The same, but leave replies of over 16 bytes to the seal | Chosen. The log's format is unchanged |

A snapshot also wrote each table of 28,672 tombstones a byte at a time, in one step. It now copies them 16 bytes at a time. And a worker looks up a batch's receipts in one short loop before
it runs them, so that their cache misses overlap. Neither was measured alone.

## Counted

Instructions under callgrind, in release builds, for a loop around `Token` and one around `Receipts`. The token has one span and 70 characters. Each write is from a new session, is released
13,000 writes later, and shares its version with 999 others.

| Instructions | Before | At `38e054f` |
| --- | --- | --- |
| To write a token and read it | 5,839 | 2,252 |
| For a write's receipt, from check to release | 1,714 | 1,611 |
| Of those, inside the seal | 903 | 52 |

These are counts and not times. The old and new builds were never timed in turn, so no gain in rate is claimed.

**What it costs.** A receipt that is released within its version is now logged as well as its release, and one that is replaced is saved for undo each time. Both count as uncommitted bytes. A native
client's requests pay for one more look at each batch, to find that it holds no token. We did not time that.

**What is left** is flat. In the gateway, the largest items are copies (13%), writing the token (7%) and the outbox (5%).
