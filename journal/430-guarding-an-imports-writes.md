# 430. Guarding an import's writes

Without `--overwrite`, an import judged a batch of keys and wrote it afterwards, so it replaced what others wrote in between ([A112](bug-A112-import-overwrites-write-within-its-batch.md)).
A108's fix had taken that gap for a short one. It lasts as long as the batch, which can be seconds.

| Option | Verdict |
| --- | --- |
| Build under another name, then `RENAMENX` | Not tried. It cannot replace the run's own earlier copy, refuses large values, and leaves keys behind if the import is killed |
| `WATCH` for every key | Not tried. A connection's watches all end with one transaction, so each key would wait for its own commits |
| A script for every key | Not tried. It would have to compare whole values in Lua, within the bound on work |
| A script for small new keys, and `WATCH` for the rest | Chosen. Nearly all of a first pass stays in one pipeline |

**Cost.** In single runs of the dev profile on a busy machine, 100,000 short strings took 6.4 s, against 3.1 s with `--overwrite`, which writes as before.
Keys that are large, or that the source changes between passes, are written one at a time: 11,000 keys of which 1,000 changed took 6.7 s. The import's user now needs `EVAL` and transactions.

**What is left.** A value of over 50,000 words or 8 MiB takes several transactions. Only the first deletes, and each is watched. Between one's `EXEC` and the next `WATCH`, only the value's length is compared.
So writes in that gap that leave the length as it was go unseen, such as a new deadline, or one field added and another removed. The next pass lists the key, unless a later part has set that same field or deadline.
