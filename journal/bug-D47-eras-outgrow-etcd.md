# D47. The list of eras could outgrow etcd's limit on a request

**Found by** reading.

**How it showed.** In a test, 200,000 eras began within one `--session-ttl`, and the record took 2.4 MB. Every claim writes the whole list, and etcd by default refuses a request of over 1.5 MiB. So no claim could be stored there until old eras expired.
A change of leader takes one era, and a restart two. With a TTL of a year, about 100 restarts a day would get there in two years, and a leader that changed every two seconds in a few days. It was not tried with a real etcd.

**Cause.** Eras were forgotten only by their age.

**Fix.** A claim that finds over 32,768 keeps the last 24,576 (`Eras::forget_excess`). The list then takes under 460 kB. A quarter goes at once, since every worker must be sent the whole view when any is forgotten.

**Test.** `the_eras_fit_one_request_to_etcd_however_many_begin_while_a_token_lives` in `crates/server/src/coordinator/standby/tests.rs`. It failed before the fix.

**Cost.** A token that has been idle while over 24,576 eras began may get `BADTOKEN` before its TTL, and runs nothing.

**What would not do.** Accepting a token whose era has been forgotten, since it may be from a history that a snapshot lost. Storing the list in parts would not bound the view that each client is sent, nor the swap that writes a lost store again.
