# A39. An unknown command in a library's handshake let a lone wait confirm a lost write

**Who found it.** The independent check of the fix for [A32](bug-A32-repeated-wait-confirms-lost-write.md).

**How it showed.** It is A32's case, with ioredis's option `readOnly`, which sends `READONLY` in every handshake and ignores the error. In two runs of eight kills, 38 of 42,017 and 54 of 40,097 confirmed writes were missing.

**Cause.** The gateway noted that the connection had sent a data command before it had checked the command's name.

**Fix.** It notes that once the name and the number of arguments are checked. A data command that is refused for want of a view still counts.

**Test.** `an_unknown_command_in_a_librarys_handshake_is_no_data_command` in `crates/server/tests/gateway/plain.rs`, which failed before the fix. The independent check's script then found none missing in two runs, of 81,013 writes.

**Cost.** Such a connection now has A32's cost too: a wait before its first data command gets an error.

**An independent attempt.** A check reran the first case, with none of 129,463 confirmed writes missing, and tried the names of Redis's commands before a lone wait. Only data commands let it through.
