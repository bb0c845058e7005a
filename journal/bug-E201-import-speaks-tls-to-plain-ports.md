# E201. `import` speaks TLS to the plain ports of a Redis 7.0 cluster

**Fixed.** An independent check found it on 64eae76a. 3dcb6e1e has it too. Nothing is lost.

- **Promise:** P181: it copies "every master of a cluster".
- **Trigger:** a cluster of Redis 7.0 serves clients with TLS too, has the default `tls-cluster no`, and is named by `rediss://`.
- **How it shows:** it prints nothing for a minute, and then says that a sound master `was silent for 60s`.
- **Cause:** `Sources::connect` (crates/import/src/sources.rs) assumes that "a node lists ports of the kind that it is asked on". With `tls-cluster no`, Redis 7.0 lists its plain ports to everyone.
- **Fix:** if `tls-cluster` is off and the first listed port answers in plain, the import refuses at once, and gives both ways on. Such a cluster lists no TLS port, and going on in the clear is the operator's choice. The port alone is not believed, since a proxy may speak both on one.
- **Repeated:** 3 of 3. It holds if the plain port is named, and with Valkey 9.1.

**Test.** `E201_import_speaks_tls_to_a_clusters_plain_ports.py` in `tests/bugs/cases`.
It used to ask for success by `rediss://`. It now asks for the refusal, and that the name which it gives copies the key.
