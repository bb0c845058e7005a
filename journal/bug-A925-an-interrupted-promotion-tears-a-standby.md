# A925. An interrupted `promote --archive-is-lost` tears a standby that was whole

**Fixed.** It came with the fix of D660, and no release had it. An independent tester of the archive found it.

- **How it showed.** Killed 5 ms after it had taken the standby over, the command then refused it as torn. With `--torn`, debits lacked their credits.
- **Cause.** It deleted `whole` before it ended the open chains, so that no step would run twice, and nothing recorded how far it had got.
- **Fix.** Each step's result is kept on its shard by the operation that runs it, so the next run repeats them all safely. `whole` stays until the last deletion, and a standby that is taken over and has no note only needs opening.
- **Cost.** One more commit if chains are open, and one deletion on each shard. A restore's request for a step has one more field.
- **Test.** `A925_*.py` in `tests/bugs/cases`, which is a race.
