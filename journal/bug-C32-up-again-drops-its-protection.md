# C32. `up` serves protected data to anyone if it is run again without its password

An independent check found it on 17b4b48b.

- **How it shows:** `up` without `--password-file` warns, and serves. Without `--acl-file` or the TLS flags it did not even warn.
- **Cause:** it remembered the cluster's shape in `cluster.toml`, and let every other flag go back to its default.

**Fix.** The three protections stay as they were. If a remembered file is gone, `up` does not start. `--no-password`, `--no-acl-file` and `--no-tls` drop one for good. Refusing to start without the flag would be as safe, but `up` already remembers its other lasting flags.

**Cost.** A script that dropped a protection by leaving out its flag must now say so. The memory is `cluster.toml`, so an operator who deletes that file must give the flags again.

**Test.** This bug's case.
