# A144. A chain's second `SPOP` can draw too long a reply, and leave the chain in part

An independent check found it on 17b4b48b. It is a sibling of [A139](bug-A139-chain-that-depends-on-a-draw-stands-in-part.md), and needs no fault and no other client.

- **Promise:** P73. A chain "is refused whole if any command would fail on the data, lack memory or pass a limit" (contract, Chains).
- **How it shows:** a set has two members of 600 kB and a short one. The chain is `DEBIT`, `INCR`, `SPOP deck`, `SPOP deck 2`. About one in five pays, and then gets `ERR the reply is too long`.
- **Cause:** `first_to_depend_on_a_draw` (crates/store/src/rehearsal.rs:103) lets an `SPOP` follow another. Its reply is bounded only on the members that the check's first draw left (crates/store/src/commands/sets.rs:136 and 144). The step's first draw may leave longer ones.
- **Proposed fix:** refuse a second `SPOP` of one key. Or bound it on every member that the set has had during the check, those of an `SADD` in between included.
- **Repeated:** in every run. It holds with members of 400 kB.

**Fix.** A chain's draws from one set share the limit on a step's reply. What a later draw can get is among what the check's draws could, so it fits.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** A chain that draws n times from one set is refused if one draw could pass an nth of a megabyte.
