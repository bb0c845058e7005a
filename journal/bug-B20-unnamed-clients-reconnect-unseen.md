# B20. A stock client that names no library can commit a credit whose debit was rolled back

**Fixed** by [journal 203](203-the-client-says.md), which took the option that this entry turned down. The rest is as it was written while the bug was open. It was what was left of [B4](bug-B4-default-clients-reconnect-unseen.md).

**How it shows.** On the session port, redis-py 4 is answered from memory. The machine dies, the client reconnects without a word, and its credit commits in a new session.

**Why the gateway cannot fix it.** redis-py 4 sends nothing as it connects. So its two connections bring the very bytes of two separate clients, of which one debits and the other credits.
The contract has the first answered from memory, and has the second neither refused nor told of a rollback. Nor need the second reach a gateway that knew the first. Any fix must give up one of those rules.

**Not chosen.** Holding every reply until its commit unless the client sends `SESSION BEGIN` would fix it. But every program that is written to today's contract would then wait for a commit at each command, and never get `ROLLBACK`.
Older Node libraries can be known by their first command, which [B20a](bug-B20a-older-node-libraries-reconnect-unseen.md) does. That misses redis-py 4.

**Test.** `a_client_that_names_no_library_and_reconnects_unseen_commits_no_credit_without_its_debit` in `crates/server/tests/gateway/withheld.rs` is expected to fail.

**An independent check of that claim.** By reading, it holds for a client that sends nothing as it connects. Two more rules were weighed. Refusing a new connection's first write after a rollback tells sessions that lost nothing, and has no safe end, since an idle
client may reconnect a day later. Making a new session depend on all earlier work helps only if the rollback comes after the reconnection.
