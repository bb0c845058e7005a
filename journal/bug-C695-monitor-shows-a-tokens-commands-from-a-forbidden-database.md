# C695. `MONITOR` shows a token's commands from such a database

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** A watcher that was kept to database 0 saw the keys and values of database 2's token, labelled as database 0's.

**Cause.** A line took the connection's database.

**Fix.** It takes the token's. After `SESSION BEGIN` a token may end a transaction, so up to 128 of its lines are kept until the `EXEC`.

**Cost.** While someone watches, a shown token is decoded twice. **Test.** `monitor_shows_a_tokens_commands_as_those_of_its_database`.
