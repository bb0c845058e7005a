# B186. `CLIENT LIST` makes up each connection's age and state

It was found on 17b4b48b.

**How it shows.** A connection that had been silent for 4 s had `age=0 idle=0`.

**Cause.** The line was a template, with constants for all that changes between commands.

**Fix.** Each connection shares its state with the process's other threads. What cannot be known is left out ([750](750-true-figures.md)).

**Test.** `B186_client_list_makes_up_ages_and_states.py` in `tests/bugs/cases`.
