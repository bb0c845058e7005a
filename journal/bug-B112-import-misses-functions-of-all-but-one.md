# B112. `import` copies only one master's functions

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** `import` of a Redis Cluster copies the functions of only one master, and says that all is verified.

Promise: "It copies one server or every master of a cluster, with deadlines, databases, streams' groups and functions". It exits with 0 only if all has been compared, and lists what it cannot copy.

Trigger: a library that is not on the master with the first slots. Redis Cluster does not spread `FUNCTION LOAD`, so one that was loaded through a single connection, beside the keys that it works on, is on one master only.

**Cause.** `copy_libraries` (crates/import/src/lib.rs) reads `self.sources.masters[0]` alone.

**Fix.** Every master's libraries are read. A name that has different code on two masters is listed as not copied.

**Test.** `every_masters_libraries_are_copied_unless_they_disagree`. On real processes: `B112_import_misses_the_functions_of_all_but_one_master.py` in `tests/bugs/cases`.
