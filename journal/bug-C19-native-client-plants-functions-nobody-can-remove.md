# C19. With only the password, a native client plants a function that nobody can remove

The independent check of users, Lua and other guards found it on 3dcb6e1e.

**How it shows.** With only the password, the C library plants a function on a shard that no FUNCTION LOAD, FLUSH or restart removes, and no LIST shows.

Promise: P77, a library whose load is answered is on every shard. P65, the password cannot pose as a peer: FUNCTION ADOPT is the gateways' own command, which they refuse to clients.

Trigger: `tidemark_transaction` in a numbered database, with FUNCTION ADOPT of a catalog whose version is the highest.

**Cause.** Only gateways keep ADOPT from clients. `function` (store/src/commands/scripts/functions.rs) runs it for any link, and `route_in` (command/src/command.rs) does not look inside a numbered database's transaction. Every later ADOPT is then older, and says OK.

**Fix.** A worker takes `FUNCTION` and `SCRIPT` only from peers, also inside a transaction or a run. A catalog whose version no clock could give counts as the oldest, so the next change removes one that was planted.

**Test.** `only_a_peer_may_manage_code`, `no_catalog_has_a_version_that_later_ones_cannot_pass`, and `C19_a_native_client_plants_functions_that_nobody_can_remove.py` in `tests/bugs/cases`.
