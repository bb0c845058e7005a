# E182. `import` fails if it is suspended and continued

An independent check of the operator's tools found it on 15991d7d.

- **Promise:** P181, and that a pause costs only time.
- **Trigger:** Ctrl-Z and `bg`, or any stop signal and `SIGCONT`, however brief.
- **How it shows:** it exits with `lost the connection to ...: Interrupted system call`. A rerun is refused without `--overwrite`, which deletes what others have written to the target meanwhile. `backup`, `restore` and `drain` go on after such a pause.
- **Cause:** Linux fails a read with `EINTR` after a stop if its socket has a timeout (crates/import/src/server.rs:46). `exchange` (line 128) takes that for a broken connection, and only the source's is made again.
- **Proposed fix:** read again after `Interrupted`, beneath the parser, so that no part of a reply is lost.
- **Repeated:** 3 of 3. It holds with no pause.

**Fix.** The client library skips a reply after any failed read, so reading again would not do. A thread now reads with no timeout, and its caller counts the seconds in which it ran.

**Test.** `E182_import_fails_if_it_is_suspended.py` in `tests/bugs/cases`.
