# A150. A new key for tokens voids the holds of unfinished chains

An independent check found it on 17b4b48b. It is a sibling of [A114](bug-A114-drain-leaves-chains-in-part.md) and [A132](bug-A132-briefly-delayed-chain-pays-for-expired-key.md), and needs no fault.

- **Promise:** P73. "A chain stands in part only if an operator gives up or restores one of its shards" (contract, Chains).
- **Trigger:** three nodes at the defaults are stopped in turn under load, which leaves some chains unfinished. The operator changes a leaked peer secret, and deletes the files of keys, as operations.md says.
- **How it shows:** the chains' offers expire as the cluster starts. Each buyer has paid, and the `RENAME` gets `ERR no such key`. That was 11 and 28 of 30 buyers' chains.
- **Cause:** a logged hold names its keys by their hashes under the store's seed (`id_of`, crates/store/src/holds/access.rs:51). The seed comes from the key for tokens (`hash_seed`, crates/proto/src/token.rs:70). Under a new key the restored holds match nothing, so neither expiry nor a rival waits.
  A chain that has begun also keeps that hold when it is checked again (crates/worker/src/shard/checks.rs:97).
- **Siblings, from reading:** whatever else draws a new key, such as a copy that starts at other addresses (crates/coordinator/src/standby/choice.rs:141), a rewind, or E186.
- **Proposed fix:** hash holds under a seed that does not follow that key, such as one that the shard logs with them. Or log the keys' names, and hash those at each load.
- **Repeated:** in every run. It holds if the files of keys stay.

**Fix.** A hold's ids are hashed with no seed. They need no secret, since two keys with one id only wait for each other, as one name in two databases always has.

**Since then** chains take [only simple steps](760-simple-steps.md), so this scene is refused whole. That entry names the tests that replaced this bug's.

**Cost.** None.
