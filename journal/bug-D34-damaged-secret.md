# D34. A damaged secret beside the store keeps `up` from starting

**How it showed.** In a review of [A2](bug-A2-one-lost-disk.md), each file in `coordinator/` was garbled, emptied and zeroed in turn, with two copies. With `peer-secret` garbled or empty, `up` refused to start. Zeroed, it was used as the secret.

**Cause.** `up` made a secret only if the file was missing.

**Fix.** It also makes one if the file is empty, is not text, or has a bad sector. Tokens outlive that, as they do any change of the secret ([C5](bug-C5-token-key-in-etcd.md)).

**Test.** `a_damaged_secret_beside_the_store_is_replaced_and_tokens_outlive_it` (`old_store.rs`). It failed before the fix.

**Cost.** None.

**An independent attempt.** By running. The secret was cut short at three lengths, given a flipped bit or a line break, and replaced by random bytes. Each time `up` started, with its data and its tokens.
One that is cut short but is still text was used as it was, which is [E43](bug-E43-secret-cut-short.md).
