# 611. The tests that are gone, and three that changed

**These verdicts are model-labelled.** A language model that wrote none of the changes made them, by reading each old test beside its replacement.

## The 16 Rust tests of 3dcb6e1e that are gone

| Old test | Replacement | Verdict |
| --- | --- | --- |
| `a_later_error_stops_nothing…` | `an_error_after_a_credit_stops_nothing…`, `a_first_credit_that_fails_pays_the_debits_back` | Stricter. The old one demanded A100's loss |
| `a_later_step_that_fails_on_the_data…` | `a_later_step_that_would_fail_on_the_data…`, `a_chain_that_a_fault_leaves_in_part…` | Stricter. The reply, the log and the count after a crash are still checked |
| `a_native_write_that_was_refused…` | `a_sessions_write_that_was_refused_is_not_seen…` | Stricter. The checker's excuse is gone |
| `a_pipeline_that_is_too_long_to_read_ahead_is_slowed…` | `a_library_can_soon_write_a_pipeline_that_is_too_long…` | Stricter. The same 6,000 writes must all run, and be sent within the library's timeout |
| `copies_that_are_all_outrun…once_the_writes_stop` | `…and_catch_up_while_the_writes_go_on` | Stricter, with the same seeds |
| `only_a_fault_may_end_a_connection…` | `only_a_fault_of_its_own_server…` | Stricter |
| `a_disk_that_was_left_out_when…` | `a_disk_that_was_left_out_of_a_snapshot_is_refilled…` | Stricter. The same scene and counters, after a refusal |
| `a_pipeline_keeps_its_order…behind_a_redirection` | `…during_a_pause` | As strict, with a planted bug |
| `a_look_that_gets_no_answer_is_in_doubt…` | `…is_pursued_until_it_has_one` | As strict, for the opposite rule. The old one dropped popped elements |
| `the_stores_machine_becomes_a_witness_again…` | `the_stores_machine_stays_a_witness…` | As strict. It has no planted bug, but forbids any change of witnesses |
| `the_leader_of_two_nodes_goes_on…` | `on_an_operators_word_the_leader_of_two_nodes…` | As strict, for a rule that gives up availability ([340](340-former-witnesses.md)) |
| `a_copy_that_blocks_a_snapshot_for_a_second…` | `…for_ten_seconds…` | As exact, but the bound is ten times as long. [530](530-changed-tests-judged.md) follows it up |
| `a_worker_answers_for_its_own_slots_and_redirects_the_others` | `…if_asked` | It had lost `SCAN`, which is back on both ports |
| `a_busy_connection_is_served_at_once_when_a_shard…arrives` | `a_connection_that_was_redirected_is_served_at_once_when_the_shard_arrives` | Written now |
| `a_redirected_pipeline_is_not_split…`, `the_rest_of_a_redirected_pipeline…` | B77's two cases, and the story of a pipeline above | As strict about order, for a client that is forwarded. One that asks for `MOVED` gives order up, by the contract |

## Changes that nobody else had checked

| Change | Does it hide a bug? |
| --- | --- |
| The fault runner's token pool drops a connection that has been idle for 4 s ([490](490-fault-runs-on-a-busy-machine.md)) | We found none. A fault is an excuse for 5 s, so a connection that died with its machine now fails within that time or is never used. No server could do better. The pool would miss a live server that breaks an idle connection. `an_idle_connection_still_takes_a_token` now checks five kinds, after 6 s |
| `test_a_wait_in_the_pipeline_of_its_writes_speaks_for_them` pauses first | No. It had demanded that a new ioredis connection's second wait succeed after a loss, and that is [A126](bug-A126-second-resent-wait-confirms-lost-write.md). But it stopped showing that a new connection is told of its loss, and can later commit. `test_a_new_connection_is_told_of_its_loss…` now does |
| The checker lets a wait on the fast port give 0 until one has given 1 (`has_confirmed`) | It hides no loss, since a 0 confirms nothing, and a first wait may cover every write in the cluster. It is a little wider than that needs: only some libraries' first waits do so. A wait that wrongly gives 0 on another new connection now passes |
