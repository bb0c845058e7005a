# A103. `import` ignores the database in a URL, and with `--overwrite` empties database 0

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import --to redis://HOST:PORT/5 --overwrite` ignores the `/5`, and deletes every key of database 0 instead. The source's `/N` is ignored too.

Promise: no command deletes "the only copy of anything unless it was asked to".

Trigger: a URL that names a database, as applications' Redis URLs usually do, with `--overwrite`. A run without `--overwrite` is refused with words that name database 0, so only an operator who reads those closely is warned.

**Cause.** `Server::connect` (crates/import/src/server.rs) sets `address.redis.db` to 0, and nothing refuses or honours the URL's.

**Fix.** A URL that names a database is refused, at either end. Honouring it would be a guess, since the import copies every database.

**Test.** `a_url_that_names_a_database_is_refused_and_nothing_is_deleted`. On real processes: `A103_import_ignores_the_database_in_its_urls.py` in `tests/bugs/cases`.
