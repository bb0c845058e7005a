# A146. A few short additions move long members into a chain's trim

An independent check found it on 17b4b48b. It is a sibling of [A135](bug-A135-grown-key-makes-a-chains-step-too-much-work.md), and needs a key of some hundreds of megabytes.

- **Promise:** P73. "A write that could make one of its steps or pay-backs fail waits for it" (contract, Chains).
- **How it shows:** a sorted set has 100 members of 4 MB. A chain that ends in `ZREMRANGEBYRANK board 0 -101` passes its check, which removes nothing. A rival adds 100 short members with better scores, and does not wait. The chain pays, and its trim gets `ERR too much work`.
  `LTRIM list 0 99` does the same behind one `LPUSH`, with elements of 7 MB.
- **Cause:** `adding` (crates/store/src/holds/access.rs:80) counts the work of removing what was added. But a trim by rank removes other elements in their place, and those may have any size.
- **Proposed fix:** have a trim need its key unchanged if the key's bytes alone could take a step past its bound on work.
- **Repeated:** in every run. It holds if the new members have the worst scores.

**Fix.** A step whose hold is in place has no limit on work, nor has a later check of it. The contract says that our own limits never fail a chain that has begun, and A135, A140, A142 and A143 had each mended one estimate of that work.
The proposed fix was not taken. Chains that trim a large leaderboard would then run one at a time, which is [D189](bug-D189-burst-of-trimming-chains-times-out.md) again.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** In this race the worker pauses for as long as the removal takes, which can pass P48's bound. The hold still bounds the number of elements.
A removal of gigabytes could outlast the time that a worker is given for one turn. That was not tried.
