# D125. A script's error can leave a Python session in doubt for ever

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** With no fault, a script's own error leaves a Python session in doubt for ever, and `run` never returns.

Promises: a command that "ran, failed and took a number" raises CommandError, and the session goes on.

Trigger: a Lua script answers with an error that redis-py takes for a broken connection. That is one that begins with WRONGPASS, NOAUTH or LOADING, or is "ERR invalid password". Here a lobby's script says WRONGPASS for a wrong password.

**Cause.** The reply is `[token, error]`. redis-py's parser raises such an error even from inside an array, so the token is lost. _blocking.py and _pipeline.py take that for no answer. Each RETRY then gets the same reply. With asyncio each also closes a connection that other sessions share. It does not happen if hiredis is installed.

**Test.** `D125_python_session_is_stuck_for_ever_after_a_scripts_error.py` in `tests/bugs/cases`.
