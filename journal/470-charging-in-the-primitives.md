# 470. Charging work in the primitives

**Problem.** Each command had to remember its own charges, and the newer ones forgot: D159 to D163. Two others charged too much (E159). Nothing tested a price, but for an example that somebody had to read.

## Choices

| Cost | Options | Choice |
| --- | --- | --- |
| A key's name | Look it up once in each command, or charge each look-up | Charge in `Db`. A new command cannot forget that. Charging from the first byte made a script of short keys 8% dearer, so the first 128 are free |
| A decimal | Charge all of over 19 digits at the slow price, or find the slow ones | Find them, by rounding the first 19 digits down and up. The flat price would refuse a `ZADD` of 15,000 ordinary long scores |
| A slow effect | Weigh it in the command, or where it is applied | Where it is applied, so that a load counts it too. A load cannot tell a snapshot's plain effects from the log's, and divides those by bytes |
| `LREM` | Close each gap toward its nearer end | Leave the longest run in place, which moves the fewest |
| `SPOP` | Lower the price, or draw more cheaply | One pass over the whole set still refused a million of five million. So 200,000 or more are drawn from a random stretch of the table that is twice as long |

Two scripts that 3dcb6e1e ran had come to be refused.

- 7,000 appends with `..`. Since D83 Lua hashed every byte of each new string, one at a time, and each byte of growth cost a unit. Strings of over 1 KiB are now hashed by the word, and large growth costs a quarter.
- A named user's script paid for the whole permit at each call. The permit is now searched once for each command.

## The test

`crates/store/tests/charges` has a row for each command, and fails if one is missing. It stretches each row's repeats, data, key names, values and numbers.

Memory is exact: an allocator counts it. Time is not. Instruction counters are missing on most virtual machines, and a counter inside the primitives would see only what is charged already.
So it takes the thread's processor time, scales it by a plain command that runs just before, and needs one quick run in twenty. Every row was within three times that command's rate on a machine with a load of 80, and the bound is eight.

Searching a small hash is still not charged in `HSETNX` and `HINCRBY`. It is bounded by the hash's size, and a charge would refuse transactions that the documents allow.
