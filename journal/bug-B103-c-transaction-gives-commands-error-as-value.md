# B103. C, C++ and C# give a failed command's error as its value, inside a transaction

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** In C, C++ and C#, a command that fails inside a transaction looks just like one that succeeded with a value.

Promises: "a command's own error is among its replies", P70 (values are exact).

Trigger: plain use, with no fault. A transaction has a GET of a key that holds a hash. Its reply is of the type TIDEMARK_BYTES, which the header calls "a value, or a status such as OK". It is the same in every member as the reply for a key that holds that text. So a failed read gives a value that nobody stored, and a caller that guesses from the text is fooled by a player's name.

**Cause.** `crates/c/src/values.rs` makes bytes of an error, and `tidemark_type` has no type for one.

**Test.** `B103_c_transaction_gives_a_commands_error_as_its_value.py` in `tests/bugs/cases`.
