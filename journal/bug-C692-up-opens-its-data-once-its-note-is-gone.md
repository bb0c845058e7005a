# C692. `up` opens guarded data once `cluster.toml` is gone

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** With `cluster.toml` deleted, `up` served a guarded cluster's data to anyone.

**Cause.** It took a missing file for a first run, though it saw the data.

**Fix.** Each run keeps a spare in `run/`, from which only the protections are taken. With data and neither file, `up` asks for `--password-file` or `--no-password`. An emptied `cluster.toml` is named as damaged.

**Cost.** One more small file. **Test.** `up_keeps_its_password_or_asks_for_it_once_its_config_is_gone`.
