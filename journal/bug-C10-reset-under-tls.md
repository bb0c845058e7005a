# C10. Under TLS, a client that sends `RESET` is cut off

**How it showed.** A client gave the password, wrote 200 KB, and sent `RESET`, as a pool may when a connection is given back. Its next `AUTH` found the connection closed. 253b789 answered it.

**The cause** was the fix of [C1](bug-C1-empty-tls-records.md). `RESET` asks for the password again, so the client counted as a stranger, and all the records that it had ever sent were held against it.

**The fix.** The bound on records, and the shedding of strangers, apply only to a connection that has never given the password. After `RESET` it still has only 30 s to give it again.

**The test** is `only_a_caller_that_has_never_given_the_password_is_cut_off_for_its_tls_records`, in `crates/server/src/gateway/driver.rs`. It failed before the fix.

**The cost** is one flag for each connection.

**An independent attempt to break it** was by reading, and found nothing. Only a right password sets the flag, so `RESET` gains a stranger nothing.
