# C29. `import` prints the source's password if the server's error repeats it

An independent check found it on 78e3718b. The fix for [D191](bug-D191-import-hangs-after-a-power-cut.md) brought it in. It needs an unusual source.

- **Promise:** "Secrets appear in no argument or log" (operations.md, Security).
- **Trigger:** the source has renamed `AUTH`, and `import` is given `--source-password-file`.
- **How it shows:** it prints `ERR unknown command 'AUTH', with args beginning with:` and the password. Earlier builds said `Password authentication failed`.
- **Cause:** `authenticate` (crates/import/src/server.rs:57) passes on the server's whole error.
- **Proposed fix:** give only the error's code, with fixed words.
- **Repeated:** in every run. It holds if the password is merely wrong.

**Fix.** As proposed.

**Test.** `C29_import_prints_the_sources_password.py` in `tests/bugs/cases`.

**Cost.** None.
