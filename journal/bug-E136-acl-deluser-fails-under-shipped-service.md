# E136. `ACL DELUSER` fails under the shipped service

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** Under deploy/tidemark.service, `ACL DELUSER` and `ACL SETUSER` always fail, and the user stays.

Trigger: plain use. The users' file lies beside the config and the other secrets, in /etc/tidemark, owned by the service's user.

No systemd runs here. The node gets the mount that the unit asks for: the config's directory is read-only, unless the unit's `ProtectSystem`, `ReadWritePaths` or `ConfigurationDirectory` says otherwise.

**Cause.** `ProtectSystem=strict` makes all but the unit's `StateDirectory` read-only (systemd.exec(5)), and crates/node/src/access.rs writes a new file beside the old one. Neither the unit nor the guide mentions it.

**Fix.** The unit has `ReadWritePaths=/etc/tidemark`. The guide makes that directory sticky and writable by the service's group, so the service can replace only its own files.

**Test.** `E136_acl_deluser_fails_under_the_shipped_service.py` in `tests/bugs/cases`.
