# 963. Valkey's users, and entries that were given back

**Users.** Valkey 9.1's `ACL SAVE` puts `alldbs` in every line, which was refused. It is what holds here anyway, so it is accepted. `db=` and `resetdbs` cannot be enforced, and their error names `+select|N`.

**Entries.** After Redis 8.8's `XNACK`, `XPENDING` lists an entry with no consumer and an idle time of -1, on which `import` failed. There is no such state here.
Leaving the entry out would lose a job, so it is claimed for a consumer with an empty name, as if on 2 January 1970. Any `XAUTOCLAIM` then takes it at once. An idle time that reached back to zero itself could pass it, if clocks differ.
That consumer is left out when the two sides are compared. Both were checked against those servers by hand, since CI has no Redis 8.8.
