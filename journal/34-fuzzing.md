# 34. Fuzzing

**Problem.** A panic ends a process, and a worker's death is a rollback. So no bytes from a client or a disk may cause one.

**Method.** libFuzzer on stable Rust, with overflow checks and no sanitizer (`fuzz/README.md`). Three targets run a whole
cluster in memory, with the real gateway, client, worker and coordinator, and end by checking that another client's writes
still commit. Each ran for ten minutes on one core of a busy 32-core Xeon VM, with a dictionary and no seed inputs.

| Target | Input | Must hold, besides no panic | Runs | Edges |
| --- | --- | --- | --- | --- |
| `gateway` | RESP bytes in any pieces, with good tokens spliced in | Replies are well-formed; others commit | 748,120 | 9,386 |
| `native` | Frames and requests to a worker | Likewise | 850,274 | 10,598 |
| `token` | Any text, and any body with a good MAC | No forgery; others commit | 2,348,470 | 6,682 |
| `commands` | Command sequences | One reply each; redo, undo and snapshot agree | 4,198,224 | 9,048 |
| `effects` | A block's contents, past its checksum | An error, or a store that can be snapshotted | 2,926,798 | 2,446 |
| `files` | Damage to log and snapshot files | Loads rightly or not at all; can be written again | 1,039,684 | 1,847 |

**Found.**

- A token with a good MAC and impossible numbers overflowed in `Token::decode`. We had taken a good MAC to mean that a gateway
  wrote the body, but native clients hold the key too. Such tokens are now refused, and a unit test guards it.
- One false alarm: the harness gave its honest client the id 7, and the fuzzer used 7 as a session's, which names the same
  receipt. Real ids are 128 random bits, and the harness now uses one. It does show that ids are secrets between clients.

Those two targets were then run afresh for the ten minutes above. Nothing else failed.

**Missed, and found by reading.** Three short requests could make a worker build gigabytes, which takes more data than a 2 KiB input sets up.

- Only bulk strings counted towards the limit on replies. A transaction of `LPOS … COUNT 0` could pass the size of a frame, and so
  could `EXPIRE` quoting an option whole. Now every reply is weighed, and an error quotes 128 bytes.
- A native request could hold nine million commands, whose errors alone overfill a frame. It may now hold 1,048,576.
- `SUNION` gathered every member of every key before it dropped repeats, so one key named often took any amount of memory.

**Limits.** `gateway`, `native` and `commands` were still finding new paths when time ran out. Inputs are at most 2 KiB, so large
collections are left to the store's model tests. Messages between peers, the handshake, TLS and backup files are not fuzzed.
