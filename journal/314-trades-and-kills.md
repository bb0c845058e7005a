# 314. The demo trades by chains, and the examples are killed

`tidemark demo` still taught a debit and then a credit, which loses gold if the program dies between them. Chains alone would show no rollback, since they are answered only once committed.
So each player now trades by chains, and earns points in a second session that waits for nothing. The audit checks both. A crash just after a commit loses nothing, so the demo then crashes again.

`KILLS=100 clients/scenarios/run.py LIBRARY.test_no_gold_is_lost_when_the_trader_is_killed` kills a process that is running its example's `trade` back to back. The gold added up after each of a hundred kills
in C, C++, C#, Rust, TypeScript and Python. The fifteen scripts for e20c5aa's bugs held too, and so did the eight cases of newer commands.
