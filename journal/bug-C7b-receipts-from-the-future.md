# C7b. Receipts with stamps from the future never expired

**How it showed.** A client with only the password left 80 MB of receipts under a limit of 16 MiB, and no wait, flush or restart removed them.

**Cause.** A worker took a request's stamp on trust, and a receipt expires only once the cut has passed its stamp.

**Fix.** A write's stamp is treated as its dependency is. The shard jumps ahead to the version that the stamp names, so the write's own commit makes the stamp current.
One that is further ahead than any session can be is refused. Lowering the stamp instead would be unsafe: the receipt could expire while a late attempt was still above the horizon.

**Test.** `no_receipt_gets_a_stamp_that_its_own_commit_does_not_reach`, in the worker.

**Cost.** One comparison for each write. A client that keeps changing its id can still take memory past the limit until its receipts expire.

**An independent attempt to break it.** A review looked for an honest stamp that would be refused, as at an idle worker or after a load. It found none, since every worker follows the highest version.
