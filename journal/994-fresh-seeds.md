# 994. Fresh seeds

**The aim** was 60,000 fresh seeds in each mode, with every feature on. **It was missed by far.**

    tidemark sim --on-crash MODE --seed 5000000 --seeds 1000 --mirrors --chains --scripts --queues --cluster-clients

Such a seed takes 0.73 s of a core in a release build, and 1.14 s with assertions. So the aim needs 24 core-hours, or 46 minutes of the whole machine, which the checks on real processes also needed.
The sweep ran behind those at idle priority, and got about one core for each mode. It finished 1,000 seeds in each, on 7e871b64, and all were clean. Seeds from 5001000 on are still fresh.

CI's own 41,600 seeds are not fresh, though each change to the product gives them other stories. That found one regression: the first fix of [B520](bug-B520-held-up-order-runs-twice.md) refused an order with a short life although there was no fault.
