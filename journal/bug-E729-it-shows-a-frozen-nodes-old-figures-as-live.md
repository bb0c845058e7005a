# E729. The web page shows a frozen node's figures as live, and calls a refused token a dead node

**Open.** An independent tester of the page found it in 0.4.0. No fix has been tried yet.

- **How it shows.** The page shows a frozen node's old figures as live for 5 s, and calls a refused token a dead node.
- **Cause.** `fetchSummary` waits that long, and takes every failure for silence.
- **Likely fix.** Dim the page once a poll is late, and show a refusal's status.
- **Work-round.** Reload the page.
- **Test.** `a_summary_that_is_refused_is_not_blamed_on_a_dead_node`, which is expected to fail.
