# Chains in the libraries

**One request, not `MULTI`.** The libraries pipeline many sessions on a connection. Had they sent `MULTI CHAIN`, the commands and `EXEC` together, a gateway that refused the first would run the
rest one by one: an older build does, and so may a user's rights. Waiting for that reply would cost a round trip and hold the connection. So a token's chain may also be
[one command](../docs/clients.md#chains), and the rules for doubt and retry needed no change.

For some minutes that form passed by users' rights, which let unknown commands through to get their ordinary error. Each of its commands is now checked.

**Errors, not a result with a status.** A failed condition is the same error as a failed `DEBIT`. A later step that failed is an error of a new kind, *needs repair*. As one reply among
several it would be easy to miss, and as a command's error it would invite a retry. `resolve` needs no second form either.

The six trade examples went from 713 lines to 326. One thing is worse: the old ones paid the payer back if the payee's key had the wrong type, and a chain does not, unless it begins with a
debit of 0 on that key. The scenarios that checked the old repairs now check that a trade ends although its client and a worker die, and does not begin while its payee's shard is full.
