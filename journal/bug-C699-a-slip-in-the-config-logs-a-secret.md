# C699. A slip in the config logs a secret

**Fixed.** An independent tester of passwords, users and TLS found it.

**How it showed.** `archive = "s3://KEY:SECRET@bucket"` and `password = "..."` were refused, with the whole line in the log.

**Cause.** TOML's error has an excerpt, and serde's quotes a wrong value.

**Fix.** An error names the line and the setting, and quotes no value. The same holds for a URL as a path or an address, a key's contents as its path, and a `password_file` or `peer_secret_file` that leads to no file, which may be the secret itself.

**Cost.** An error no longer shows the line's text. **Test.** `no_slip_is_refused_in_words_that_hold_its_secret`.
