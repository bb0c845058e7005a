# E676. Files that are kept for an absent archive keep out a large write

**Open.** An independent tester of storage found it in 0.4.0. No fix has been tried yet.

- **How it shows.** While the archive is away, the files that are kept for it make a large `SETBIT` fail on a small disk.
- **Cause.** They are deleted by the sizes of files, but a write is admitted by what it will take, with those files counted as used.
- **Likely fix.** Count `unarchived/` as free, and delete from it when a write needs the room.
- **Work-round.** Mend the archive, or give the disk more room.
- **Test.** The case `E676_files_kept_for_an_absent_archive_keep_out_a_bitmap.py`, which is expected to fail.
