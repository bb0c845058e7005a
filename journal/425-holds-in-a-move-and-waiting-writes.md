# Holds in a move, and writes that wait for many keys

[Holds](370-checking-a-chain-first.md) had two gaps. Only the chosen options were built.

**A move dropped them** (A114), so a drain with no fault left chains in part.

| Option | Trouble |
| --- | --- |
| Only put off the shard's release | A leaving shard runs no steps, so its holds would never end |
| Hand the holds to the next owner | They belong to links, and a home that moves also loses its drivers |
| Have the next owner wait until the homes renew them | It would cover failovers too. But it does not know which keys were held, so it must stop every write, and ask every home. There was no time to make that safe |
| The old owner grants no more, and serves until its holds end | Chosen. To the leader that looks like a view that came late, so no message changes |

The wait ends after 1 s, since a chain may be stuck on a dead shard, or on the full disk that the move is to escape. Gateways send the shard nothing meanwhile, so the wait adds to the move's pause.

**A write was next at one key only** (E170). The claim that nobody starves was wrong for a write of many keys.

| Option | Trouble |
| --- | --- |
| Keep each place, and gain one key with each try | 512 keys take 512 tries |
| Give a script a place at each key that it declares | That does not say what it may break, so it would keep out every chain |
| Note all of a request's writes, and run a transaction or a script to its end before it is undone | Chosen. Each try costs its whole work |
