# 361. Rules that hold

Rules were matched on the client's spelling, against categories that nobody had compared with Redis's, and some forbade nothing (C18, C20, C21).

**Categories.** A test compares every command and subcommand with the recorded `ACL CAT` of Valkey 9.1. That added `FUNCTION LOAD`, `DELETE` and `FLUSH` to `@write`, `SORT_RO` to `@dangerous`, `CLIENT NO-EVICT` to `@admin`, `WAITAOF` to `@blocking` and `ASKING` to `@connection`.
The record could have been the table itself, but a new command would then be in no category, and pass `-@write`. The flushes of scripts and functions stay in `@dangerous`, since taking them out would give users a right in an upgrade.

**`SESSION`, `CLUSTER` and a token's `TRANSACTION`.** They needed no rule, and users such as `+get +set` rely on that. Treating them as any other command would break those users, and refusing `-@transaction` would break others. So they stay allowed until a rule other than `-@all` forbids them.

**What is refused.** A subcommand must be ours or Valkey's, so `-client|kill` is still read. A first argument may only be allowed, as in Valkey, since `-select|2` cannot name every spelling of 2. `AUTH`, `HELLO`, `QUIT` and `RESET` work before a login, so they cannot be forbidden. A file with such a rule now stops a start.
