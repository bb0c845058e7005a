# D940. A shard stays on a node that nobody reaches, though it fits

**Fixed.** An independent tester of this round's fixes found it. The fix of D606 had caused it.

- **How it showed.** Three machines were each at 64% of `max_memory`, and one's worker port was closed to the others. Its shards answered nothing at the other gateways for as long as that lasted.
- **Cause.** Such a shard moved only if it left a sixteenth of the next worker's limit free. The manual asks for no such margin.
- **Fix.** A shard that is of no use where it is may fill that limit.
- **Cost.** A shard that does not fit even so stays where it is, since to move it would stop the writes of the others too. On nodes this full the move takes about 20 s, where 0.4.0 took under 10.
- **Test.** The case `D940_a_shard_stays_on_a_node_that_nobody_reaches_though_it_fits.py`.
