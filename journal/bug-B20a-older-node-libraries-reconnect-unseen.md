# B20a. ioredis up to 5.7 and node-redis 3 commit a credit whose debit was rolled back

**How it showed.** As in [B20](bug-B20-unnamed-clients-reconnect-unseen.md), of which it was a part. These libraries send no `CLIENT SETINFO`, so they were answered from memory, and they reconnect unseen.

**Fix.** We recorded what ioredis 4.28 and 5.3 and node-redis 3.1 send. After the password, and before any command, each sends `info` in lower case with no argument, to see whether the server is ready.
That very form now counts as naming a library. `INFO` in any other form does not, so programs that only ask for it keep their answers from memory.

**Test.** `an_older_library_is_known_by_its_ready_check` in `crates/server/tests/gateway/withheld.rs`, which failed before the fix. On real processes, all three libraries turned 100 coins into 130 before it, and none does now.

**Cost.** That of [B4](bug-B4-default-clients-reconnect-unseen.md), for these libraries, and for someone who types `info` into `redis-cli` before any data command. `SESSION BEGIN` ends it.

**An independent attempt to break it.** On real processes, it opened all three ports with `info` in six ways, and ran commands, transactions, tokens and waits. The replies were the same as without it, and only the session port's came later.
Five debits that were answered after `info` outlived a kill of the whole cluster. `clients/stock/test.sh` passes. By reading, none of the project's clients or checkers sends `info` in that form.
