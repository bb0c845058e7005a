# B126. While the senior master fails over, `FLUSHALL` is confirmed and removes nothing

An independent check of the clients found it.

- **How it showed:** the [senior](351-the-senior-master.md)'s machine was killed. Default redis-py's `flushall()` then gave `True`, and left every key (P42). `dbsize`, `keys` and `scan_iter` found nothing (P115), and so did GLIDE.
- **Cause:** a junior answered at once as if it were empty. The client passed over the dead senior, and did not ask the new one again.
- **Fix:** every master flushes the whole cluster. For the reads, a junior first waits until one of the senior's shards answers, and judges its rank afterwards.
- **Cost:** one more round trip at each junior.
- **What is left** belongs to [B122](bug-B122-client-knows-only-juniors-flushes.md): the senior may die between two calls of one client.

**Tests.** The two cases of B126 in `tests/bugs/cases`.
