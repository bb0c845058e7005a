# B185. `INFO` shows an empty server

It was found on 17b4b48b.

**How it shows.** With 5,000 keys, redis_exporter reported none, and no memory or clients.

**Cause.** `INFO` had only the fields that libraries need to connect.

**Fix.** The leader sends out a census, and each process counts its own clients and commands ([750](750-true-figures.md)).

**Test.** `B185_info_shows_an_empty_server.py` in `tests/bugs/cases`.
