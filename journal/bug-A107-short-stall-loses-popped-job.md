# A107. A short stall makes redis-py repeat a blocking pop, and lose a job

**Who found it.** The independent check of clients, on 3dcb6e1e.

**How it showed.** A job came 3.6 s into `blpop(key, 4)`, while commits stalled for 2 s. Default redis-py hung up at 5 s and asked again. The first pop committed for nobody, with no error.
With a write before the pop in one pipeline, that write ran twice.

**Cause.** Each look had a whole timeout from its own start, so a reply could be held for 3 s past the wait. And a reply whose client had gone was dropped.

**Fix.** What was popped for a client that has left is put back. A command that is unsafe to repeat ends within a second of its own timeout ([390](390-a-blocking-command-has-no-deadline.md)).

**Test.** `A107_a_short_stall_makes_redis_py_repeat_a_blocking_pop_and_lose_a_job.py` in `tests/bugs/cases`. Also `what_was_popped_for_a_client_that_has_left_is_put_back` and
`a_command_that_is_unsafe_to_repeat_ends_within_a_second_of_its_own_time` in the gateway's `blocking.rs`.

**Cost.** Others can see the element go and come back. A key that the pop had emptied comes back without its deadline.
