# 194. What Valkey 9 has

**The problem.** A game written for Valkey 9 met refusals here: expiry of hash fields, `DELIFEQ`, `WITHSCORE` and others. 61.3 came back as 61.299999999999997, and a board of 700,000 members could not be renamed.
To find the whole kind, we listed every data command and option that Valkey 9.1's `COMMAND DOCS` dates after 7.0. All are now here but `BYPOLYGON`.

The times below are single runs of a development build, on a machine with a load of about 100 for its 32 cores. They show sizes, not speeds.

## Deadlines of fields

| Option, argued and not built unless chosen | Trouble |
| --- | --- |
| A deadline inside the packed form | Changes the format and the code of every small hash, which is the main job's hottest |
| One effect for a value with its deadline | `HEXPIRE` would log the value again |
| The deadline as a cell of its own, in a hash that is unpacked | Chosen |

A large hash already holds an entry for each field, and an entry already has room for a timer. So the hash gets the keyspace's own index of alarms, and the keyspace lists the hash by its earliest.
The cost is memory for small ones. One field with a deadline takes 716 bytes, against Valkey's 200. A million take 90 MB, against 78.

An expiry must be logged before anybody sees it, or a clock that goes back would undo it. But a million fields can expire in one moment. So any command removes at most 256 from a key that it names, and then just those fields that it
looks at. The rest go between requests. With a million, `HGET` took 1 ms at that moment and all were gone within 5.5 s. Meanwhile `HLEN`, which looks at all of them, was refused as too much work.
Valkey's `HLEN` counts expired fields until it has removed them. We prefer the refusal to a wrong count.

Two traps. A refused `HEXPIRE` is undone, but its hash stays unpacked, so the memory limit is asked first. And in a restore all of a hash's fields can expire before its last piece arrives, so a piece with no fields must not open the key.

## Renaming

`RENAME` built a copy, member by member, and then deleted the original.

| Option | Trouble |
| --- | --- |
| Log "this key moves to that" | It is not idempotent. A snapshot that has passed the new name and not reached the old one loses the value, and earlier redo for the new name damages it |
| Move the value in memory, and log its cells | Chosen. No format changes, and the undo is two names |

A million members of 36 bytes took 250 to 620 ms, and two million short ones 160 ms. Valkey takes under 1 ms, so this is still our worst gap. Recovery still pays for each member.

## Scores

They are printed with Rust's shortest digits, laid out as Valkey lays them out. So are the numbers that Lua passes to a command, as there. Valkey's `ZSCAN` of a large set still prints 17 digits, and ours does not.

## Checks

A test sends 80,000 random commands to the store and to Valkey, and another replays 1,500 recorded answers where there is no Valkey. They found one mistake, the order of two errors in `HGETEX`.
We differ on purpose in one thing: Valkey's `HTTL` and `HPERSIST` take any word in place of `FIELDS`.

In one seed of five, the simulator's twin keys are of other types: a field with a deadline, a bitmap, or places that are renamed and sorted, with a HyperLogLog. It catches three planted bugs: a field read past its deadline,
a deadline lost in a rollback, and a rename that is not logged. The fault runner does not send these commands.

## Tests that changed

- `doubles_print_as_in_redis` and `a_score_is_printed_with_17_digits_and_no_trailing_zeros` are now `doubles_print_as_in_valkey` and `a_score_is_printed_with_the_fewest_digits_that_read_back`.
- The comparison with Redis 7.0 takes a score as equal if ours is the shortest form of Redis's very number. It leaves `ZRANK` with an option, and `BITCOUNT` with no end, to Valkey's.
- Three tests saw that a set had been large by how `ZSCAN` printed 1e17. They now see it by the sign of a zero, or by the digest.
- Two tests of the gateway used `READONLY` as an unknown command, and now use `ASKING`.
