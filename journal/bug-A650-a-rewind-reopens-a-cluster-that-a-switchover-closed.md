# A650. A rewind reopens a cluster that a switchover closed

**Fixed.** An independent tester who followed up leads found it on dc9f5496.

**How it showed.** A rewind to before a switchover opened the old cluster beside its standby, while the archive was not mounted.

**Cause.** The rewind read the machine's newer record, and took only its eras.

**Fix.** It carries over the closing and the archives of every record that it reads, and says so. A rewound cluster also reads its archive before it opens, like any that starts ([Journal 1040](1040-one-cluster-serves.md)).

**Cost.** None.

**Test.** `A650_*.py` in `tests/bugs/cases`.
