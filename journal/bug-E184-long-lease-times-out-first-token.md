# E184. With a long lease, the first token at a worker's cluster port times out

The libraries' scenarios found it, once they [ran with mirrors](610-scenarios-with-mirrors.md) and a lease of 20 s.

- **How it showed:** with no fault, that command took 0.1 s at the default lease and 1.5 s at 20 s. At 60 s it got `INDOUBT`. We first suspected the mirrors, but one copy showed the same.
- **Cause:** a gateway judges no token until its view is confirmed, and a worker's own gateway starts with its first client. Only a grant confirms a view, and a worker asked for six in a lease.
  Clients also give up a feed after 400 ms of silence, so we infer that with a lease over 2.4 s they kept changing workers.
- **Fix:** a worker renews at least every 200 ms. Having each new feed ask would have left those changes, at a round trip to the leader each.
- **Cost:** a lease over 1.2 s no longer saves renewals. Shorter ones, and so the default, are unchanged.

**Tests.** `even_a_long_lease_is_renewed_every_200_ms` in the worker, and `E184_with_a_long_lease_a_workers_first_token_times_out.py` in `tests/bugs/cases`, which failed before the fix.
