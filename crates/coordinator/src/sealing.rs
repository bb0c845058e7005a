//! Encrypting the key that signs tokens, so that reading the record does not give it away.
//!
//! Clients may be able to read etcd. So the record holds the key under ChaCha20-Poly1305, with a key
//! that is derived from the peer secret.

use std::fmt;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tidemark_dpr::ClusterId;
use tidemark_proto::TokenKey;

/// The default is that of a cluster with no peer secret.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealingKey(pub [u8; 32]);

impl fmt::Debug for SealingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SealingKey(secret)")
    }
}

impl Default for SealingKey {
    fn default() -> SealingKey {
        SealingKey::of("")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SealedKey {
    nonce: [u8; NONCE_LEN],
    ciphertext: Vec<u8>,
}

impl SealingKey {
    pub fn of(peer_secret: &str) -> SealingKey {
        SealingKey(blake3::derive_key("tidemark sealing key", peer_secret.as_bytes()))
    }

    /// `entropy` must be secret and random.
    pub(super) fn seal(&self, key: &TokenKey, cluster: ClusterId, entropy: &[u8; 32]) -> SealedKey {
        let nonce = blake3::keyed_hash(entropy, &[&key.0[..], &cluster.0.to_le_bytes()].concat());
        let nonce = *nonce.as_bytes().first_chunk().expect("a hash is longer");
        let (aad, mut ciphertext) = (Aad::from(cluster.0.to_le_bytes()), key.0.to_vec());
        self.cipher()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), aad, &mut ciphertext)
            .expect("a key is short");
        SealedKey { nonce, ciphertext }
    }

    pub(super) fn open(&self, sealed: &SealedKey, cluster: ClusterId) -> Option<TokenKey> {
        let (nonce, mut bytes) =
            (Nonce::assume_unique_for_key(sealed.nonce), sealed.ciphertext.clone());
        let aad = Aad::from(cluster.0.to_le_bytes());
        let key = self.cipher().open_in_place(nonce, aad, &mut bytes).ok()?;
        Some(TokenKey(key[..].try_into().ok()?))
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &self.0).expect("it has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_proto::Revision;

    use super::super::record::Record;
    use super::super::standby::tests::config;
    use super::super::{Contents, CoordinatorConfig, CoordinatorStore, StoreRequest};
    use super::*;

    fn with_secrets(secret: &str, former: &[&str]) -> CoordinatorConfig {
        CoordinatorConfig {
            sealing_key: SealingKey::of(secret),
            former_sealing_keys: former.iter().map(|it| SealingKey::of(it)).collect(),
            entropy: rand::random(),
            ..config()
        }
    }

    /// Returns the key for tokens, having checked that the store does not show it.
    fn write(mut record: Record, store: &mut Contents) -> TokenKey {
        record.view.revision = Revision(store.revision.0 + 1);
        store.call(StoreRequest::Swap(record.replace(store)));
        let key = record.view.token_key;
        let shows_key = |value: &Vec<u8>| value.windows(16).any(|bytes| bytes == &key.0[..16]);
        assert!(!store.entries.values().any(shows_key));
        key
    }

    #[test]
    fn only_the_peer_secret_or_a_former_one_gives_the_key_for_tokens() {
        let mut store = Contents::default();
        let key = write(Record::found(&with_secrets("old", &[])), &mut store);
        let mut claim = |secret, former| {
            let mut record = Record::decode(&store).unwrap();
            record.open_token_key(&with_secrets(secret, former));
            write(record, &mut store)
        };
        assert_eq!(claim("old", &[]), key);
        assert_eq!(claim("new", &["old"]), key);
        assert_eq!(claim("new", &[]), key);
        assert_ne!(claim("old", &[]), key);
    }
}
