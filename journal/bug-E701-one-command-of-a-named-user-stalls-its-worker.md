# E701. One command of a named user stalls its worker for seconds

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** A `CHAIN` of 524,000 steps held a worker's other clients for 1.7 s, and a `HELLO` that repeated `AUTH` for 0.7 s.

**Cause.** Every step was checked before any was counted. The budget covered patterns, but not the rules about commands, whose verdicts were not kept for subcommands. Each `AUTH` cost a hash.

**Fix.** Only a chain's first 64 steps are checked, since a longer one is refused anyway. Each rule that is tried is charged to the budget, and 32 verdicts on subcommands are kept. Only a `HELLO`'s last `AUTH` counts, as in Redis.

**Cost.** None. **Test.** `checking_a_commands_steps_is_bounded`.
