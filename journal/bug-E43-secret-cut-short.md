# E43. A secret of `up` that is cut short is used as it is

**How it showed.** The independent check of the fix for [D34](bug-D34-damaged-secret.md) cut `coordinator/peer-secret` short, and `up` used what was left. Promise P58 says that damaged files are found and written again.
One hexadecimal digit is guessed in 16 tries, by a local user who could then pose as a node without the password. The nodes of `up` listen only on loopback.

**Cause.** Any text counted as a secret.

**Fix.** `up` makes a new one unless the file holds 64 hexadecimal digits, as every release has written. A secret that an operator names in a config may still be any text, since nothing tells how long it was.

**Test.** `a_damaged_secret_beside_the_store_is_replaced_and_tokens_outlive_it` (`old_store.rs`) now also leaves one digit, and 63. It failed before the fix.

**Cost.** A secret in another form that someone has put in that file by hand is replaced.

**An independent attempt.** A check tried twelve forms of the secret, with one copy and with two, on a directory of 253b789. Each was rightly kept or replaced, and the data and a token survived.
