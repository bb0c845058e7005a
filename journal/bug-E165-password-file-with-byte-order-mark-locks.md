# E165. A password file with a byte-order mark locks every client out

**Open.** An independent tester found it on real processes. The cause is from reading.

**How it shows.** A password file that was saved with a byte-order mark, as Notepad and PowerShell may, locks every client out with no word in the log.

Promise: "A second after `.next` is written, both are good. After the `mv`, only the new one is."

Trigger: "Change the password" as written, with such a file. After the `mv` neither password is good. The config and the users' file accept the mark, and this file accepts CRLF. A trailing space does the same.

**Cause.** `read_secret` (crates/node/src/cluster.rs) strips only line ends. It also reads the peer secret.

**Test.** `E165_a_password_file_with_a_byte_order_mark_locks_every_client_out.py` in `tests/bugs/cases`.
