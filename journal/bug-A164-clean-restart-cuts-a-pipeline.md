# A164. A clean restart cuts a pipeline of ioredis, and runs what is behind it

An independent check of [A162](bug-A162-clean-restart-resends-a-lone-credit.md)'s fix found it on 9ff44ffa. That fix brought it in.

- **Promise:** P96, "a client that reconnects unseen makes no gap".
- **Trigger:** on the session port, ioredis sends a pipeline of debits that lasts over 5 s, and a credit behind it. Its node is stopped and started.
- **How it shows:** the rest of the pipeline never runs, and the credit is committed.
- **Cause:** the stop closed the connection with its backlog unanswered. ioredis drops the rest of a pipeline that was answered in part, but sends again what is behind it.
- **A second trigger:** commits stall, and a debit awaits its commit at the fourth second. The connection then took no more, the debit failed, and ioredis sent only the credit again.

**Fix.** On the session port the early close waits until no reply is owed. A backlog is refused from the fifth second, as it was before, and the connection then stays open until its client pauses. Only a patient connection still leaves its backlog to be sent again, since its client takes any error for final.

**Tests.** `its_backlog_is_refused_since_it_would_drop_the_rest_of_a_pipeline`. Its cases went when the session port began to [refuse ioredis's writes](710-refusing-libraries-that-resend.md), which `A163_a_credit_is_sent_again_without_its_failed_debit.py` guards.
