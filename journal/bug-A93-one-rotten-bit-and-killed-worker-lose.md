# A93. One rotten bit, and a worker killed during its repair, lose a whole shard

The independent check of the documented limits found it on 3dcb6e1e.

**How it showed.** With one copy, one bit of a 190 MiB shard rotted. The worker was killed while it wrote the shard again from memory, and none of the 3,000 keys could be read.

**Cause.** A shard's files had no redundancy, and a load cannot pass a bad block.

**Fix.** Every write to a segment, snapshot or shared log ends with parity, from which a load mends small damage. [400](400-parity-within-one-copy.md) has the options, the cost, and the damage that is still too large.

**Tests.** `crates/log/tests/damage.rs`, and the case in `tests/bugs`. `the_files_of_releases_without_parity_load_count_and_pass_the_scrub` covers older files.
Four tests demanded that one flipped bit be refused. Three now flip it in a file without parity, and the fourth spoils 300 bytes.
