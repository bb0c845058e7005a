# A100. A chain destroys gold if its credit overflows or meets another type, or if its pay-back fails

**Open.** The independent check of the documented limits found it on 3dcb6e1e.

**How it shows.** Promise: "if a trade's credit survives, its debit must survive too", and a chain is whole or absent (P73, P74; contract, promise 8).

Trigger: no fault. Three chains, on the durable port.
1. The payee's balance would overflow.  2. The payee's key is a hash, or holds `10.5`.  Each keeps its debit, and its credit fails.
3. A second debit is refused, so the first is to be paid back. Meanwhile another client has run INCRBYFLOAT on the payer's key, while the second debit's worker was busy (here paused for 0.3 s). The pay-back fails. The caller is told only `INSUFFICIENT`, which means "nothing was taken".

**Cause.** Nothing checks or reserves a later step before the debits commit, and a step that fails on the data pays nothing back (crates/worker/src/chains).

**Test.** `A100_a_chain_destroys_gold_when_its_credit_or_pay_back_fails.py` in `tests/bugs/cases`.
