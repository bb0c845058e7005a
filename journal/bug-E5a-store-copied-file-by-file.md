# E5a. `rewind` calls a store that was copied file by file damaged

**How it showed.** A commit fell between the copying of `store.redb` and of `witness`, the file that notes its revision. Both `up` and
`rewind` then said to put the intact directory back, though this is a case that `rewind` exists for.

**Cause.** Opening the store refused any that was behind that note, whoever opened it.

**Fix.** `rewind` opens such a store. The note is never lowered, so a rewind that is not confirmed leaves it refused. A coordinator still refuses it,
since a damaged last commit looks the same, but it now gives both causes and names `rewind`.

**Test.** `a_store_that_was_copied_file_by_file_is_rewound_and_refused_until_then` (`old_store.rs`).

**Cost.** None.

**An independent attempt.** With two copies, [A2](bug-A2-one-lost-disk.md)'s fix set such a store aside as damaged. An earlier release's witnesses have no record, so
`rewind` then found no store. It is now opened as an old one (`with_two_copies_a_store_that_was_copied_file_by_file_is_kept_until_it_has_been_written_again`). With one copy the
refusal advised `rewind`, which gives up writes that the witnesses can restore. It now names them first.
