# D674. The archiver panics if files go during its search

**Fixed.** An independent tester who followed up leads found it on dc9f5496.

**How it showed.** The archiver panicked with `it was listed` when released files were deleted during its search.

**Cause.** A second listing dropped a segment that the search's path still named.

**Fix.** That is an error, which counts as a copy that lacks the block.

**Cost.** None.

**Test.** `D674_*.py` in `tests/bugs/cases`.
