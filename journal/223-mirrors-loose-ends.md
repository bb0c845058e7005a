# Writes that mirrors keep, and three seeds that were the simulator's fault

## Did the writes survive?

With mirrors, six of the C library's scenarios expect a loss and are told of none ([222](222-mirrors-under-faults.md)). That is right only if the writes are there.

The six have five distinct beginnings, since two resume a token in the same way. Each was played once through the C library, on three nodes with two copies, a checkpoint of 2 s and `--on-crash rollback`.
The keys were then read on another connection, and read again after every worker had been killed.

| After the uncommitted writes | Without mirrors | With mirrors |
|---|---|---|
| The owner is killed, and the session waits | Told, and the writes are gone | Not told, and both are there |
| The session is resumed elsewhere | Told, gone | Not told, there |
| A command is in doubt, and is resolved | Told, gone | Not told, both there, once each |
| A trade follows | Told, gone, nothing paid | Not told, there, paid once |
| An action follows | Told, gone, nothing paid | Not told, there, paid once |
| Every worker is killed, so the mirror too | Told, gone | Told, gone |

Both reads agreed in all twelve runs. The last row is new, and shows that the C library reports a loss with mirrors on. This was a one-off check, and CI does not run it.

## Seeds

Seed 34402 is [D87](bug-D87-old-failure-outlives-its-cause.md). A sweep of 0d1228d5 failed three more. None is the product's fault, and the simulator has not been changed, so they still fail.

**7022533, `--on-crash recover`: "one write gave two replies".** A token's `GETDEL`, its fifth operation, was lost in a rollback, and the session was told so and acknowledged it.
Its next command happened to be a `GETDEL` of the same key, and took the number 5. A late attempt of the first, sent meanwhile, got the same value as the second. So they ran once between them: a second run would have found no key.
`compare_stray` knows that a lost write's number may go to the same command. But it then looks for a rollback only up to the first reply, which came before the fault. It should look as far as the late attempt's reply.

**7016602, `--on-crash rollback`: never healthy.** The only node ran on an empty disk that it had been lent, and meanwhile another fault emptied the store. With no trace of the old cluster anywhere, a new one is founded.
The node's own disk then came back, and was refused as another cluster's, which is right. The faults and the refusal are in the trace, and the founding is inferred from them. The simulator should not empty the store while it has the only disk set aside.

**8000958, `--mirrors --cluster-clients --on-crash recover`: "a gateway answers only what it is asked".** A cluster port refused both commands of a transaction with `TRYAGAIN` as they were queued, and its `EXEC` got `EXECABORT`.
That is one reply for each command, and nothing ran. The plain player takes any error for the transaction's last reply, and so fell out of step. It should count a transaction's replies.
