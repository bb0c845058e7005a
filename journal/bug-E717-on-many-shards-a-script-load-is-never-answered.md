# E717. On 16,384 shards, `SCRIPT LOAD` and `DBSIZE` are silent for over 30 s

**Open.** An independent tester of the system's limits found it in 0.4.0. No fix has been tried yet.

- **How it shows.** On an idle node of 16,384 shards, `SCRIPT LOAD` and the session port's `DBSIZE` give no reply in 30 s.
- **Cause.** By reading: a sweep visits the shards one by one, and each visit wakes work that grows with the shards.
- **Likely fix.** Visit a worker's shards in one request.
- **Work-round.** Send scripts by `EVAL`, or use fewer shards.
- **Test.** The case `E717_on_many_shards_a_script_load_is_never_answered_in_time.py`, which is expected to fail.
