# B380. A busy gateway wakes, and runs an abandoned write

**Fixed,** before any release had it. It came with [pacing](810-a-flooded-gateway.md), and [a reader](891-the-request-path-read-by-someone-else.md) found it. Seven keys of seven were overwritten, in each of two ways.

- **After `SESSION BEGIN`.** A pacing gateway read nobody out after a pause, and refused their writes instead. But nothing is refused after `SESSION BEGIN`. Such a connection is now never paced, and so is read out as before.
- **After a cut.** A backlog that arrived during the wait for a hang-up was left unread, and nothing looked at it. The wait is now reviewed throughout.

**The first fix was too narrow,** as a second reader found. A `SESSION BEGIN` that came with the abandoned write cancelled the refusal, which overwrote four keys of four. So did a lack of memory, even at 379a4245, by the reader's account.
A refusal for want of a read-out now holds after `SESSION BEGIN` too. A wait that began with no room reads out once there is some, and one with no room refuses a backlog. Those two have no test.

**Test.** `B380_a_busy_gateway_wakes_and_runs_an_abandoned_write.py` in `tests/bugs/cases`, and its `--late`.
