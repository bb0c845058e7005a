# E141. The tutorial's first command fails after the README's

The independent check of real applications found it on 3dcb6e1e.

**How it shows.** A newcomer who follows the README, and then "the tutorial goes on from here", gets an error at the tutorial's first command.

Promise: each step of the tutorial gives the output shown.

Trigger: README.md's `up` has left ./tidemark-data with 128 shards, and the tutorial asks for 6 in the same directory.

It does so if the tutorial names tidemark-data, or a new or empty directory, before its first command.

**Cause.** Neither page says to stop that cluster and delete its files first.

**Fix.** The tutorial begins by stopping the README's cluster, and works in a new directory.

**Test.** `E141_tutorial_fails_after_the_readme.py` in `tests/bugs/cases`.
