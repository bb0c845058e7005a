# Five wrong servers that the generator would have passed

**The problem.** A reader of the checks at 13c9553 named five servers that would pass "every answer checked": `INCRBY` that always
answers the starting gold plus the amount, `DEBIT` that ignores credits, `ZREVRANK` that always answers last place, `ZREVRANGE` that
leaves out the leaders, and `ZPOPMIN` that never pops.

All five have one cause. Journal 22 bounds an answer by what has been *sent*, which says what it may show. Nothing said what it *must*
show, so any server that ignored other sessions' writes was inside the bounds. We had tested that each check could fail, but only with lies
that pushed an answer outward, past a bound that we had thought of.

**The options,** of which only the last was built.

1. *Record each shared key's history, and check it afterwards.* Exact, but gigabytes a minute at the main job's rate.
2. *Pause the load now and then, and compare exactly.* It would put gaps in an open-loop measurement, and a server could be wrong only under load.
3. *Publish what has been answered.* A thread reads those counts before it sends, and the answer must include them.

**Rollbacks were the difficulty.** A session undoes its lost effects only when it is next used, so a shared count of answered credits can stay
too high for seconds. Each count therefore carries its world-line, and starts again from zero in the next. The bounds after a rollback
are looser, and still sound.

**What it costs.** A trade makes two more stores, to cache lines that it had already fetched. They were atomic additions at first, and the check's share
of the generator's time rose from 4.4% to 6.3%. With plain stores, two credits at one instant may count as one, which only loosens a floor. In turn on one EPYC the
peak was 10.1, 11.1 and 11.1M/s with the additions, 12.9, 11.2 and 12.2M/s with the stores, and 12.2, 10.4 and 11.5M/s with neither. The order was fixed and the
spread is as large as the difference, so that shows no gain. A player is still one line, since
three fields became 32 bits wide. One trade in six crosses a band of scores and adds to its board's counts. A board's list of leaders is behind a
lock, which a trade takes only if its score could enter the list.

**What stays loose.** A live rank is known only to within a band of 64 points, and on the good side only from starting scores. So the audit
now lists every board, holds the listing against the model, and asks for every player's rank and each top ten. With `--restart` it does all of that
again after the workers have been killed. `tests/lies.rs` has the five servers, and their near relatives.
