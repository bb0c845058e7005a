# B129. Python's `run` takes any two errors for the same reply, and tells of a loss that it has made good

An independent check of the fix for [B121](bug-B121-signals-ordinary-exception-hides-rollback-of.md) found it. That fix had brought it.

- **How it showed:** after a rollback, an action's script failed with another error, so the action paid nothing. The session was then told that it had lost the payment (P226).
- **Cause:** replies were compared by `repr`, and that of redis-py 8's errors has no text.
- **Fix:** they are compared by structure, and errors by their whole text.

**Test.** `B129_python_run_takes_any_two_errors_for_the_same_reply.py` in `tests/bugs/cases`.
