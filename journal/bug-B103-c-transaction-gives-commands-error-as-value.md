# B103. C, C++ and C# give a failed command's error as its value, inside a transaction

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** In C, C++ and C#, a transaction's failed `GET` gave the text `WRONGTYPE …` as its value.

**Cause.** A reply had no type for errors.

**Fix.** `TIDEMARK_ERROR`. In C# the element is a `CommandException`.

**Tests.** `B103_c_transaction_gives_a_commands_error_as_its_value.py` in `tests/bugs/cases`. The scenario `test_a_command_that_fails_in_a_transaction_gives_an_error_and_not_a_value`.

**Cost.** A program that looked for an error's text among the values must look at the type.
