# B19. Random commands shunned long members

**How it showed.** It came with the fix for [A12](bug-A12-pops-lose-their-replies.md), and a review found it. Of two members, `SPOP` gave the one that passed the gateway's limit on replies 106 times in 400.
That limit is 64 KiB, and as little as 1 KiB under load.

**Cause.** A request whose replies are too long is undone and sent again, and it then drew afresh. So a long member had to be drawn twice in a row.

**Fix.** The store keeps the place of the dice for each command that it has so undone. The next command with the same bytes rolls from there.

**Not chosen.** Winding the dice back, since another command could take those rolls before the request came again.

**Test.** `a_draw_whose_reply_was_too_long_is_made_again_as_it_was` in `crates/store/src/tests/limits.rs`, which failed before the fix.

**Cost.** A few comparisons for each command, and an allocation for a request that draws. A shard keeps at most 64 such places, for 10 s each, and a draw past that is made afresh.

**An independent attempt to break it.** By reading, a kept draw is used once, identical commands of one run get theirs in order, and replay is not affected, since only outcomes are logged.
