# C5. The key that signs tokens lies in the clear in etcd

**How it showed.** A client with only the password read etcd, which the guide runs with none, found the key, and signed a token for a session that it had made up.

**Cause.** The key was a field of the record's head.

**Fix.** That field is now zeros, and a new entry holds the key under ChaCha20-Poly1305, with a key that is derived from the peer secret (`coordinator/sealing.rs`). It is
sealed in the record itself, so no copy of the record shows it. The first claim of an older store seals the key that it finds, and its tokens stay good.

Changing the peer secret must not stop the cluster, and did not end sessions before. So each coordinator's machine keeps its last eight sealing keys in a private file, and a claim
seals the key again under the present one. If none opens it, the claim draws a new key, and older tokens get `BADTOKEN`. The guide gives that as the way to replace a key that has leaked.

**Tests.** `etcd_does_not_show_the_key_for_tokens_and_they_outlive_a_change_of_the_peer_secret` (`machines.rs`), and
`only_the_peer_secret_or_a_former_one_gives_the_key_for_tokens` (`sealing.rs`).

**Cost.** An entry of 61 bytes in the store, written at each claim, and a file in `run/`. `ring` was already built for TLS.

**An independent attempt.** By reading, no witness is given the key in the clear, and a record from a witness is opened and sealed like the store's. On real processes a token
outlived a new peer secret, and then an old and an empty disk under the store. The guide's way to
replace a leaked key did nothing if it was done in the same stop as the upgrade, and now says to start once first.
