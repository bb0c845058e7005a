# D125. A script's error can leave a Python session in doubt for ever

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** A script's error that began with `WRONGPASS`, `NOAUTH` or `LOADING` left the session in doubt for ever. One that began with `MOVED` or `ASK` raised `ValueError`.

**Cause.** redis-py's parser raises those even from inside an array, and each retry got the same reply.

**Fix.** Both clients read replies themselves, and an error inside a reply is always a value with its whole text. See [381](381-pythons-own-io.md).

**Tests.** `D125_python_session_is_stuck_for_ever_after_a_scripts_error.py` in `tests/bugs/cases`. The scenario `test_a_scripts_error_is_its_own_whatever_it_says`.

**Cost.** None.
