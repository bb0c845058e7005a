# Checking the cut, rollback and retries exhaustively

**Problem.** The design had been argued, not run. Its worst cases need ten or more events in one order (an attempt that
arrives after its retry, a rollback and a release hint), and random testing may never draw them.

**Options.** A Spin or TLA+ specification was only argued: it would check a copy of the rules, and drift from the code.
We chose stateright, whose states can hold the production `Versions`, `CutFinder`, `Session` and `Receipts`. It cost a
few `Hash` derives. The models in `crates/dpr/tests/model` add only messages, disks and the order of events.

Version numbers are reused, so a property stated in them would share the code's mistakes. In the cut model a log
position spells out the operations before it, and what a session is told is compared with what committed logs hold.

**Result.** `cargo test -p tidemark-dpr --test model -- --nocapture` took 14 s on a busy 32-core Xeon VM. It found no
violation, in:

| Model | Configuration | States |
| --- | --- | --- |
| cut | 2 shards, 2 sessions, 3 operations, 1 failure | 353,727 |
| cut | 2 shards, 1 session, 3 operations, 2 failures | 402,820 |
| cut | the same with 1 failure and 1 lost report | 255,235 |
| cut | 3 shards, 1 session, 3 operations, 1 failure | 1,052,190 |
| retry | token: 2 writes, 2 `RETRY`s, 1 broken link, 1 rollback | 3,796,697 |
| retry | token: 2 writes, 1 `RETRY`, 2 rollbacks | 106,470 |
| retry | token: 2 writes, 1 `RETRY`, 1 broken link, 1 rollback, receipts expire at any moment | 1,117,902 |
| retry | native slot: 3 writes, 2 broken links, 2 rollbacks | 153,369 |
| retry | native slot: 3 writes, 1 broken link, 1 rollback, receipts expire at any moment | 50,210 |

Nineteen rules are each removed in turn, and each removal gives a counterexample. The longest has 17 steps: a `RETRY`
answered in its write's version rather than its pin's, so that a rollback takes the pin, a hint then releases the
receipt, and the first attempt runs again.

**What it does not show.** The worker, coordinator and client are played by the model, so these are checks of the rules
and of `dpr`, not of their use. Leases are an atomic step, and there is one coordinator. The simulator covers those.
