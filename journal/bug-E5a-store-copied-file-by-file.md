# E5a. `rewind` calls a store that was copied file by file damaged

**How it showed.** A commit fell between the copying of `store.redb` and of `witness`, the file that notes its revision. Both `up` and
`rewind` then said to put the intact directory back, though this is a case that `rewind` exists for.

**Cause.** Opening the store refused any that was behind that note, whoever opened it.

**Fix.** `rewind` opens such a store. The note is never lowered, so a rewind that is not confirmed leaves it refused. A coordinator still refuses it,
since a damaged last commit looks the same, but it now gives both causes and names `rewind`.

**Test.** `a_store_that_was_copied_file_by_file_is_rewound_and_refused_until_then` (`old_store.rs`).

**Cost.** None.
