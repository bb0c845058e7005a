# B81. A clean stop tells `BLPOP key 60` after 1 s that its time is up

**Who found it.** The independent check of recorded histories found it on 3dcb6e1e.

**How it shows.** Breaks P16. docs/clients.md: a blocking command's "wait counts toward no timeout of the gateway's", and in a clean stop "a blocked command's connection is closed". Restarting a node may cost time, but never a right answer.

A game server uses redis-py on the durable port, with no pipeline. It pushes a request of 2 KB, and then waits with BLPOP for up to 60 s for the match. A second later its node is stopped cleanly, as in a rolling restart, and the match is pushed at another node a second after that. BLPOP gives nil, which says that 60 s have passed with no match. An error or a closed connection would have sent the client elsewhere.

**Cause.** `tend_blocked` (crates/gateway/src/blocking.rs) moves the deadline to now if the command `follows_write`. That is so behind any write of the same pipeline, and for 3 s after any separate write of 1 KiB (`note_input` in silence.rs).

**Fix.** A stop gives such a command an error, as it did for one with no limit.

**Test.** `B81_a_clean_stop_tells_a_blocked_pop_that_its_time_is_up.py` in `tests/bugs/cases`. Also `a_stop_closes_a_waiting_connection_unless_a_write_would_then_be_sent_again` in the gateway's `blocking.rs`. It had demanded the early timeout.

**Cost.** None.
