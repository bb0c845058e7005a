# B9c. After a final doubt, calls that were never sent say that they may have run

**How it showed.** In the native libraries, a later command and a wait both gave a final doubt, and `resolve` said that nothing was in doubt.

**Cause.** The session kept the error that had ended it, and repeated that. A call to a client whose thread had stopped was also said to be in doubt,
though it was never sent.

**Fix.** Only the command's own call gets the doubt. Every other call, and `resolve` on any session that is over, fails as ended.

**Test.** `after_a_final_doubt_no_other_call_is_said_to_be_in_doubt` in `crates/client/tests/sessions.rs`, and the shared scenario of D8a.

**Cost.** None.

**An independent attempt to break it.** By reading, it followed a command, a wait and a resolve through a final doubt, a stopped client and a replaced cluster, and found none that says the wrong thing.
