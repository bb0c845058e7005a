# E26a. Two error texts were not those of Redis

**How it showed.** 679,000 random replies were compared with those of Redis 7.0.15 for promise P49. `SELECT` and `COPY … DB` with a number beyond 32 bits, and `ZINCRBY` with an option of `ZADD` for its amount, got other errors than Redis gives.

**Cause.** Redis reads the database's number as a 32-bit integer first, and parses `ZINCRBY` as a `ZADD`.

**Fix.** These cases now get the same texts. Only errors change, so it costs nothing.

**Tests.** `a_huge_database_number_and_an_option_for_an_amount_get_the_errors_of_redis` in `crates/store/tests/redis.rs` failed before the fix. `SELECT` is in `the_commands_that_clients_send_unasked_are_understood`.

**An independent attempt to break it.** By running against Redis 7.0.15, with numbers on both sides of each bound and every option as the amount. It found nothing.
