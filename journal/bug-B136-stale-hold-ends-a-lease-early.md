# B136. A restored hold of a finished chain sets another chain's clock back

An independent check found it on real processes. [A132](bug-A132-briefly-delayed-chain-pays-for-expired-key.md)'s fix brought it in.

- **Promise:** P43, and the contract (Chains): such a step "runs as of its check".
- **How it shows:** Bob's chain writes a key and is answered, and its home then hangs. Four seconds later Ann sends a chain with `SET key ann GET PX 60000`. The key's worker crashes between her debit and that step.
  Her chain succeeds, but the key's deadline is 56 s after she sent it. So she counts on a lease that another can take. A lease of under 4 s would be gone as it is written.
- **Repeated:** every time. If Bob wrote another key, the deadline is right.
- **At the defaults:** with three nodes under random kills and pauses, 22 of 28,326 such deadlines were early, by up to 113 ms.
- **Cause:** a logged hold outlives its chain until the home's floor passes it. `restore_holds` (worker/src/shard/checks.rs:141) takes them up in the order of their homes, and `Holds::restore` (store/src/holds/mod.rs:244) overwrites the key's `stopped_at` each time.
  Removing the stale hold does not put it right. Floors are asked for every 100 ms, so the error is larger only while a home is silent, or has an older chain that is stuck.
- **Proposed fix:** have `time_of_steps` (store/src/store.rs:230) use the time in the running chain's own hold, and only for keys which that hold stops. Keep the latest time in `stopped_at`.
  The latter alone is not enough, from reading: a plain `SET key PX` step stops no clock, and would still run at the stale hold's time.

**Fix.** A step takes its time from its own chain's hold, and only for the keys that this hold stops. A key keeps the latest of its holds' times.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.
