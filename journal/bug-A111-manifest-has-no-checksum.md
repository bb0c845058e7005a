# A111. A backup's manifest has no checksum

The independent check of the operator's tools suspected it from reading.

**How it showed.** A manifest with a wrong digit in `left_out` passed its check. `restore --shards` would then take the empty file of a shard that was left out for its data.

**Cause.** Only the shards' files had checksums.

**Fix.** The manifest has one too, and an unknown field is refused. An older manifest still opens, if every shard that it leaves out has an empty file.

**Tests.** `a_flipped_bit_anywhere_in_the_manifest_is_refused` and the one after it, in `node/src/backup/files.rs`.
