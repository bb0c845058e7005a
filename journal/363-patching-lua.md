# 363. Patching Lua

The hook meters Lua between instructions, but its C could overflow (C15) or take quadratic time inside one (C16, D83).

**Where the changes live.** A copy of Lua would be many thousands of lines to keep for seven changed ones. A header that redefines macros can reach the hash of numbers, but not readably that of strings. So `crates/script/build.rs` patches the sources of the crate `lua-src`, and fails if a patch no longer fits.
That crate does not say where they are, so it first builds them without optimisation, and the compiler lists them.

**Seeding every hash was the wrong guess.** Scripts see a table's order through `pairs` and `cjson.encode`, and some use such a text as a member to remove later. A secret for each process would make that fail after a restart, and simulations would not replay.
Stopping a rehash at the limit on work is no better: it would leave a table half moved, and leak its old nodes.

So a table of up to 1,024 nodes keeps Lua's order. If all its keys collide, a pass costs half a million steps. A larger one places a key by a secret and the address of its nodes, so what a script learns from one table's order is of no use for the next. The cost is that such a table's order differs from run to run.
Strings are hashed on all their bytes with no secret. Making one may still take a pass over those that collide, and that is timed as before.

`-fwrapv` keeps Lua's own tests for overflow, which the compiler had been free to leave out.

**Fuzzing.** The target `scripts` ran under AddressSanitizer, with Lua's C checked too, though only Rust's coverage guides it. Within minutes it found a leak. A stopped script's error handler was charged for, so it failed and called itself until the stack was full. A finalizer that fell due there was lost, with the error that it would have freed.
The handler is now free, and a finalizer runs whatever the depth (`finalizers_run_even_where_the_stack_is_full`). Two processes then ran for 20.5 minutes each, 182,975 inputs in all, and found nothing.
