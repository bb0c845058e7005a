# 360. A permit and sources beside a script

A user's permit was a script's last argument, and a source was copied into each `EVALSHA`. So a value could pose as a permit (C14), a grant changed a token's fingerprint (B111), and a transaction held a copy of each for every call (D130, B105).

**Options.** None was timed.

- A field in the request's frame. A request from a plain port batches commands, which are kept, split and sent again singly, so each of those steps would have to carry the field.
- A prefix, like the database's. `Command` keeps the offset of its arguments in one byte, and a permit may have a megabyte.
- A mark of two bytes before the command, and the data after it. Nothing that queues or batches commands changes. This is the *annex*.

A token's fingerprint is of the command without its annex. So a token's `EVALSHA` can now bring its source too, and the receipts of `default` are what they were. That of a named user's script from 0.2.0 included the permit, so its repeat across the upgrade gets `BADTOKEN`.

A shard checks each source against its hash, since a native client could otherwise put other code in the engine under a known name.
It still runs a script that only its engine has. Refusing those would give a pool of connections more `NOSCRIPT`s, and nothing that is promised relies on them.
