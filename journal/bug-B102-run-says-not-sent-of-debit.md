# B102. `run` says "not sent" of a debit that is committed

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** If an action's command ends in a final doubt, `run` raises *ended*, which means "was not sent". Its debit is committed.

Promises: P68 ("not run" is said only when it is known), if a session expires in doubt, the doubt is final.

Trigger: a game server hears no reply for longer than `session_ttl`, here 2 s, while an action's debit is under way. A caller that follows the table of errors starts a new session and runs the action again, and so debits twice.

**Cause.** After the action raises InDoubtError, `finish` still waits for the commit (_action.py), and that call's SessionEndedError takes its place. action.ts and api/action.rs do the same.

**Test.** `B102_run_says_not_sent_of_a_debit_in_final_doubt.py` in `tests/bugs/cases`.
