# A687. 0.3.0 opens upgraded disks, hides elements of lists, and then deletes them

**Fixed.** An independent tester of the operator's tools found it.

**How it showed.** 0.3.0 started on disks that 0.4.0 had written. After an `LREM`, its `LRANGE` left out a list's last elements, and its `LTRIM` deleted them for good.

**Cause.** 0.4.0 logs a gap in a list with old opcodes only, and raised no format.

**Fix.** The record's format is now 8, and that of logs and backups 2. The record is rewritten by the first leader, before any shard serves, so an earlier release refuses the cluster whole. The other two stop it if an old store is put beside new disks. Earlier formats are still read, and may have gaps, as 0.4.0's do. An archive's cuts have format 2, since 0.4.0 would misread this release's outcomes of orders. Its marks keep format 1, or a cluster of 0.4.0 would not see that it has been replaced.
Files that 0.4.0 wrote cannot be changed from here until this release opens them, so the changelog warns of those.

**Cost.** 0.4.0 refuses these files too. **Tests.** `what_an_upgraded_cluster_writes_has_formats_that_earlier_releases_refuse`, and `the_format_on_disk_does_not_change_by_accident`. The tester's scene was also played with 0.3.0's binary, which CI lacks.
