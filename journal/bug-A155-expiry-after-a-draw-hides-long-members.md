# A155. A conditional `EXPIRE` after a draw hides long members from a chain's check

An independent check found it on 8a31f413. It is a contrived sibling of [A144](bug-A144-chains-second-draw-is-too-long.md), and no regression. It needs no fault and no other client.

- **Promise:** P73. A chain "is refused whole if any command would fail on the data, lack memory or pass a limit" (contract, Chains).
- **How it shows:** a set has `x`, `y` and a deadline. A chain pays, and runs `SPOP`, `SREM x`, an `SADD` of two members of 600 kB, `EXPIRE -1 NX` and `SPOP 3`. About one in four pays, and then gets `ERR the reply is too long`.
- **Repeated:** 21 of 60 chains, and 17 of 80. It holds with members of 200 kB.
- **Cause:** `first_to_depend_on_a_draw` (crates/store/src/rehearsal.rs:118) lets any `EXPIRE` follow a draw. The draw decides whether the set loses its deadline, and so whether it is deleted. The check's last draw may then see nothing.
- **Proposed fix:** let only an `EXPIRE` with no condition come between two draws.

**Fix.** As proposed.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** Such a chain is refused.
