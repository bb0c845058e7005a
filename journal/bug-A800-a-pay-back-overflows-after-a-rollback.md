# A800. A pay-back overflows after a rollback reopens its chain

**Fixed.** An independent tester of the core found it in 0.4.0, from another tester's lead.

- **How it showed.** A chain debited a counter near 2^63 and closed. A rival added to that counter before the closing was committed. A rollback reopened the chain, its last condition then failed, and the pay-back overflowed. The debit stood.
- **Cause.** Between a closing and its commit a shard keeps only the part of a hold that a pay-back needs. That left out the need for a counter past 2^62 to stay unchanged.
- **Fix.** That part keeps it. A hold that is made anew for a debit which has run now always has it, since nothing says where the debit left its counter.
- **Cost.** Writes to such a counter wait for the chain's commit.
- **Tests.** `a_counter_near_its_limit_stays_unchanged_for_as_long_as_it_may_be_paid_back`, and the case `A800_a_pay_back_overflows_after_a_rollback_reopens_its_chain.py`.
