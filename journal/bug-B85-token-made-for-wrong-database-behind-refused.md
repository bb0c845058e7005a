# B85. `SESSION NEW` behind a refused `SELECT` gives a token for database 0

**Who found it.** The independent check of ports found it on 3dcb6e1e.

**How it shows.** SESSION NEW behind a refused SELECT gives a token for database 0, whose writes then land there.

Promise: after a refused SELECT "the commands that depend on it do not run". A token keeps the database of its SESSION NEW.

Trigger: a pipeline of SELECT 1 and SESSION NEW on a cluster port, which refuses SELECT. Any other refusal of it will do. No fault.

**Cause.** `check_setups` (gateway/src/setup.rs) holds back only data commands, SESSION DO and SESSION RETRY. The token carries the wrong database to other connections, which know nothing of the refusal.

**Fix.** `SESSION NEW` is refused while a `SELECT` stands refused.

**Test.** `B85_a_token_is_made_for_the_wrong_database_behind_a_refused_select.py` in `tests/bugs/cases`. Also `every_refusal_leaves_the_state_that_the_documents_say` in the gateway's `refusals.rs`.

**Cost.** None.
