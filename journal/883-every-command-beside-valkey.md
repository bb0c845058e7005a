# 883. Every command beside Valkey

**Problem.** Commands that cost far more than Valkey's were found one at a time, by users' scripts.

`python3 scripts/performance commands 200000` now times 193 rows, on keys of 10 and of 200,000 elements, in the server's processor time and in logged bytes. It ends by naming the commands that it leaves out, which are mostly those for administration.
These are single runs of an optimised build with assertions, on a loaded machine, against Valkey 9.1 with its log on. So a ratio under about 1.5 means nothing.

The main job's own commands took 0.14 to 0.45 of Valkey's time, but for `HGETALL` at 0.73, and ten pushes with a pop at 1.0. They logged a seventh to a quarter of its bytes, and the pushes 0.8.

| Times Valkey's, on the long keys | Before | After | What changed |
| --- | --- | --- | --- |
| `RENAME` of 1.6 MB of text | 900, logging it all | 70, logging its names | [One effect](882-a-rename-is-one-effect.md). It is still copied in memory |
| `PFADD` and `PFCOUNT`, sparse | 37 | 5 | They go by runs, and not over 16,384 registers |
| `BITPOS` | 29 | 2.8 | 64 bytes at a time |
| `BITCOUNT` | 11 | 4.2 | Carry-save addition, since not every x86-64 counts bits |
| `GEOSEARCH … ANY` | 10 | 1.6 | A walk of a sorted set begins with 16 members, and not 1,024 |
| `ZINTERCARD … LIMIT 5` | Refused at 1.5M | 1.2 | It stops at its limit, and the same |
| `COPY` of a set | 4.9 | 2.6 | See below |
| `SORT … BY nosort LIMIT` | Copied the key | 0.6 | It reads only its page |
| `SORT … LIMIT` | | 0.6 | It selects its page, and sorts only that |
| `ZUNIONSTORE` | | 0.4 | See below |

**Tables filled in order.** A copy fills each segment of a table in order of tag, so the first items all want the same few buckets, and each insertion passed hundreds. That was 41% of a `COPY`. A run of over 12 is now searched by halves.
A load from a snapshot fills its tables in the same order, and was not timed.

**Unions.** A union now gathers its members as a load does, with prefetching. A stored result is built whole from members in order, and its undo is one deletion. Seven boards of 200,000, with 320,000 players among them, are joined in 0.54 s where Valkey took 1.14.
Seven with no player in common are still too much work. Valkey took 4.9 s for them. We would take an estimated 1.4 s, with every commit waiting.

**A change that gained little.** `Db::fill` writes a new collection with no undo for each cell. It saves that memory, but `COPY` of a list was no faster.

**What is left,** worst first.

| Times Valkey's | Why |
| --- | --- |
| `COPY` of a list, 175, and of a stream, 40 | Valkey copies blocks of bytes, and logs the command. We log each cell. The same goes for `BITOP` and each `…STORE` |
| `PFCOUNT`, dense, 59 | Valkey keeps the count in the string, which makes it a write |
| `EXPIRE` with `PERSIST` of 1.6 MB, 34 | A deadline lies before the value, which moves |
| `DBSIZE`, `SCAN`, `KEYS`, `RANDOMKEY`, 4 to 18 | They take about 10 µs, since the gateway asks each shard |
| Blocking pops that find an element, 2 to 9 | Each logs a loan, and then its end |
| `LTRIM` of half a long list | It logs each removal. An effect for a range would do, as for streams |

[D165](bug-D165-bullmq-fails-every-job-once-it-must.md) is not of this kind. Its script runs some hundred thousand cheap commands as one operation, and stays open.
