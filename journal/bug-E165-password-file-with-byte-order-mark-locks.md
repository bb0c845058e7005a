# E165. A password file with a byte-order mark locks every client out

An independent check found it on real processes. The cause is from reading.

**How it shows.** A password file that was saved with a byte-order mark, as Notepad and PowerShell may, locks every client out with no word in the log.

Promise: "A second after `.next` is written, both are good. After the `mv`, only the new one is."

Trigger: "Change the password" as written, with such a file. After the `mv` neither password is good. The config and the users' file accept the mark, and this file accepts CRLF. A trailing space does the same.

**Cause.** `read_secret` (crates/node/src/cluster.rs) strips only line ends. It also reads the peer secret.

**Fix.** A password is good both as it is written, and without a byte-order mark and the spaces around it. Only trimming it would lock out a client that reads the same file. The peer secret stays exact: only programs read it, a key for the store is derived from it, and a node with another one is told so.

**Test.** `a_password_is_good_without_the_marks_and_spaces_that_nobody_sees`, and `E165_a_password_file_with_a_byte_order_mark_locks_every_client_out.py` in `tests/bugs/cases`.
