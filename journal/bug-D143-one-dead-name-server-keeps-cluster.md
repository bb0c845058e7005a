# D143. One dead name server keeps the cluster from etcd

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** If etcd is given by name and the first of two name servers is down, a 0.3 s pause of etcd stops every shard for good.

Promise: P20 and the contract's "Progress" (every shard has a copy, and the store and its witnesses work), P51. docs/configuration.md says that a node "resolves its names when it starts".

Trigger: one name server of two is lost, and etcd later takes over 150 ms for one answer. Every name still resolves, after the C library's default of 5 s.

It has one copy.

**Cause.** A timeout drops the connection, and crates/node/src/http.rs looks the name up again inside the next attempt's timeout, which never passes 5 s (stores/etcd/api.rs). The answer that comes just later is thrown away.

**Fix.** `KnownHost` (`node/src/names.rs`) keeps the addresses that were found last, and looks the name up again on a thread of its own. An address that gives no answer is passed over at the next attempt.

**Test.** `D143_one_dead_name_server_keeps_the_cluster_from_etcd.py` in `tests/bugs/cases`. Also `a_host_keeps_its_addresses_while_lookups_fail_or_hang`.

**Cost.** After etcd moves, one attempt goes to its old address.
