# E1d. A clean stop counted as a rollback, and SIGHUP was no clean stop

**How it showed.** If the coordinator's node stopped over a second before the others, the next start logged a rollback and set off the
alert, though nothing was lost. Closing the terminal of `up` killed every process at once.

**Cause.** With no leader left, nobody could record that the remaining workers had released their shards. The supervisor did not handle SIGHUP.

**Fix.** A stopping leader that no other could follow has every shard released before it goes. The store then has no shard in service, so
the nodes may stop and start at any interval. We did not record "flushed" in the store, since a new leader would have had to clear that
durably before any worker went on, and a release is final by itself. SIGHUP now stops a supervisor cleanly, unless it was started with
that signal ignored, as by `nohup`. A second SIGHUP never kills.

**Tests.** The simulator's `three_nodes_may_be_stopped_in_each_order_with_the_only_coordinator_among_them`, and
`sighup_is_a_clean_stop_unless_it_is_ignored_as_under_nohup`.

**Cost.** After a clean restart of the only coordinator, every shard begins a new tenure from memory, so a backup or a refill that was
under way starts again.

**An independent attempt to break it.** The terminal of a real `up` was closed under load, with and without a shell between them. Each time it stopped cleanly,
with no answered write lost and no rollback.
