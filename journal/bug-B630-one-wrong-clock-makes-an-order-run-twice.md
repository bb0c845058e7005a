# B630. A failover to a machine whose clock is ahead ends names early

**Fixed.** An independent reader of the contract's limits found it in 0.4.0.

- **How it showed.** Shards failed over to a machine whose clock was two hours ahead. Names with an hour to live expired at once, and their orders were paid again.
- **Cause.** A name was only a key with a deadline by the wall clock.
- **Fix.** An outcome ends with the uptime at its closing, and its seconds. A key that is due, and whose outcome has a second or more of those left, gets a later deadline instead. [1002](1002-a-names-lifetime.md) has the options.
- **Cost.** About twelve bytes for each name. A name does not age while the cluster is stopped.
- **Test.** `a_name_lives_its_seconds_by_the_uptime_unless_a_client_gives_it_a_deadline`. On real processes, the case of B630.
