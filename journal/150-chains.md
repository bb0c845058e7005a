# Chains: the first shard drives, and the cut does the rest

**The problem.** A rollback may keep a debit and take its credit, and only a living client could finish the trade. With clients that did not, six rollbacks and two
killed gateways left 67 of 128 balances wrong.

**Options.** Argued, and checked in [a model](../models/chains.py). None but the last was built.

| Option | Trouble |
| --- | --- |
| Two-phase commit | Locks on the hottest keys, held across a commit |
| Make the two shards' versions depend on each other | Every trade ties whole shards together, and a debit that fails has nothing to undo the credit |
| The gateway drives, and a shard takes over if it dies | Two drivers race, and the takeover runs only after faults, so it is the code that is least tested |
| The first step's shard logs the chain with that step, and drives it | Chosen. Recovery is the same code as every day |

**Where the code differs from the first model.** The model has cases with the first three, and they hold: 340,000 states in nine cases.

- Every chain has a record, even one whose first debit fails, and its first step has an ordinary step's receipt. That is one path fewer. A record that closes in the version that
  opened it is never logged.
- A step that is answered from its receipt gives the open version, and not the one in which it ran. So receipts hold no version, and need no repair after a rollback.
- A floor is not undone, since it rests only on what is committed. Shards *ask* for floors, so a home need not remember whom to tell, and a crash loses nothing.
- The home answers a request at once with the chain's number, and sends the reply when it closes. A worker still queues no request. If that message is lost, the client asks again.
- A caller with no token makes a session name from its own and the operation's number. A receipt slot would have been held for a whole commit, and 1,024 of those
  would bound a client's rate. The price is a tombstone for each chain, for 30 s: about 30 bytes each, or 450 MB at half a million a second.

**A failed step is printed only once it is committed.** Printing at the closing was simpler. But after a rollback the step may succeed, and someone would then repair it a second time.
So the account is logged with the closing. A crash between its commit and its printing prints it later, perhaps twice, under the same shard and chain number.

**A wrong guess.** Under the smallest bound on uncommitted bytes, a few simulated runs in 2,000 timed out. We let chains that had begun pass that bound by 64 KiB. As many runs
failed, and ordinary requests starved, so it came out. Those runs offered more chains than such a shard can commit ([152](152-checking-chains.md)).
