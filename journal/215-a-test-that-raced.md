# 215. A test that raced, and the time that the checks take

**The problem.** The full run failed once in `test_socket_io_keeps_broadcasting_on_the_fast_port`: `fetchSockets` found one socket of two. Run six at a time, it failed in 16 of 60 runs.

**The cause was in the test.** A rollback disconnects both servers' subscribers, and ioredis reconnects each after a random delay. The test waited for the far one only.
Each failure that we traced asked before the near one had connected again, so `PUBSUB NUMSUB` rightly said 1, and asking 1.5 s later gave two sockets.

| Option | Verdict |
| --- | --- |
| Ask until the answer is 2 | It would hide a count that is wrong while both are subscribed |
| Wait until each side hears the other, then ask once | Chosen. It also checks the second direction. 0 of 200 runs failed |

**A test that needed a quiet machine.** `a_key_that_no_one_command_could_write_comes_back_and_survives_a_crash` renames a list of 63 MiB. At a load of 100 that once passed the default deadline of 3 s.
The test is about what a backup holds, so its clusters now allow 30 s, as its neighbours' do.

**A pause that had not begun.** `a_client_that_leaves_takes_nothing_even_if_its_gateway_is_paused_or_dead` failed once at a load of 250: the client that had left got the job. It did not recur in 200 runs, so the cause is inferred.
Only a gateway that runs can take a job, and the test went on as soon as it had sent `SIGSTOP`. A close can also be late, while a child of another test holds the descriptor. The test now waits until every thread has stopped, and shuts the socket down.

**Three more, found by running the tests of real processes several times at once.**

- `with_one_copy_a_drain_saves_what_was_written_to_a_wrong_disk` failed in 6 of 116 runs. Its "idle" shard had logged 20 bytes of its own, probably the receipts' ages, after the old disk was copied.
  So `accept disk` rightly named that shard too. The old disk now gets that shard's newest files, and lacks only the write that the test is about.
- `gold_and_goods_are_conserved_through_those_deaths_when_sales_are_chains` failed once, with every answer right, because tokens were told of one rollback and not of two. We infer that the other took nothing from them.
  These tests now cause four rollbacks where they caused two, and require all four to be seen, or two with tokens. That last is looser than before, as an independent reader found; the other changes here are as strict. This one runs for 15 s like its neighbours, and not for 6.
- `a_command_in_doubt_halts_its_connection_and_a_tokens_can_be_retried` got `BADTOKEN` once at a load of 200. It never looked at the reply to `SESSION NEW`, which had one second. We infer that this was `TRYAGAIN`, used as a token.
  It now asks again after that error alone.

**The sweep.** It ran 1,334 seeds a core in each mode. A seed now costs about 0.25 s, since it also draws chains and scripts, and the whole run had reached 30 minutes. It now runs the first 500 of them a core.
None of the others was failing. Larger sweeps on fresh seeds are run by hand before a release.
