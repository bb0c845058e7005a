# A638. After a reload, rivals overflow a chain's credit, and its debit stands

**Fixed.** An independent tester of trades found it in 0.4.0.

- **How it showed.** A chain had paid, and its credit was held. A rival added 4.5e18 to that counter, its worker was killed, and the rival added as much again. The credit then overflowed.
- **Cause.** How far rivals have moved a held counter is not logged, so each load or rollback gave them the whole margin again.
- **Fix.** The first margin is 2^61, which is half of what is safe, and a hold that is taken up from the log gives only 2^44. One chain would have to outlast 131,072 loads to use up the other half.
  No margin at all was rejected: after each rollback, every addition to a busy purse would wait for chains whose other shard may be down.
- **Cost.** Additions that total over 2^44 wait for such a chain.
- **Tests.** `nor_can_additions_between_which_the_shard_is_loaded_again`, and the case `A638_a_reload_lets_rivals_overflow_a_chains_credit.py`.
