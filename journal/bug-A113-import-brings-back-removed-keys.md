# A113. `import` without `--overwrite` brings back what a client deleted or popped

The independent check of the fixes to users, scripts and import found it on 4cd9b001.

**How it shows.** A client pops the last job of a list that has been copied. The next pass writes the list again, so the job can be taken twice.

**Cause.** A missing key always counted as free, even if this run had written it.

**Fix.** A run remembers when each of its keys would expire. One that is missing sooner is left so, and listed. That takes 24 more bytes for each key, with E173.

**Test.** `what_others_remove_during_an_import_stays_away_and_is_named`, and `a_key_may_be_missing_only_once_it_is_due`.
