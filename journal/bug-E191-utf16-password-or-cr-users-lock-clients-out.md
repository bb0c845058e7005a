# E191. A password in unmarked UTF-16, or a users' file with CR line ends, silently locks clients out

An independent check of the operator's tools found it on 17b4b48b. It is a sibling of [E165](bug-E165-password-file-with-byte-order-mark-locks.md), with rarer triggers.

- **Promise:** P195. operations.md, Add named users: a mistake in the file "is logged, and changes nothing".
- **How it shows:** if the new password is saved as UTF-16 with no byte-order mark, neither password is good after the `mv`. If the users' file begins with a comment and ends its lines with CR alone, every user is deleted. The log has no warning of either.
- **Cause:** such UTF-16 is valid UTF-8, so `read_secret` (crates/node/src/cluster.rs:319) takes it, with its NUL bytes. `UserFile::parse` (crates/gateway/src/users/file.rs:28) sees one line, which is a comment.
- **Repeated:** 3 of 3. It holds with UTF-8 and CRLF.

**Fix.** [E190](bug-E190-byte-order-mark-in-pem-or-commands-password.md)'s rule. CR ends a line. A file with NUL bytes is a mistake, which is logged with the advice to save it as UTF-8, and changes nothing.

**Test.** `E191_utf16_password_or_cr_users_lock_clients_out.py` in `tests/bugs/cases`.
