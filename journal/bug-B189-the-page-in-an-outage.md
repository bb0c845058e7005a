# B189. The page gives false figures in an outage

It was found on 17b4b48b.

**How it shows.** Its count of keys fell, its charts sloped across the gap, and a reply of 12 s was "at most 5 s". With no coordinator, a fresh page said "Rollbacks: None."

**Cause.** It summed the shards that had reported, joined any two samples, drew the last bucket at its lower bound, and had the words in its markup.

**Fix.** Keys come from the leader's census. Charts break at a gap, a time is given as its bucket's bound, buckets go up to 60 s, and nothing is shown before the first summary. The case covers the keys; the drawing has no automatic test.

**Test.** `B189_the_pages_count_of_keys_falls_in_an_outage.py` in `tests/bugs/cases`.
