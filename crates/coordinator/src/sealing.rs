//! Encrypting the key that signs tokens, so that reading the record does not give it away.
//!
//! Clients may be able to read etcd. So the record holds the key under ChaCha20-Poly1305, with a key
//! that is derived from the peer secret.
//!
//! After a change of that secret, a former sealing key opens it. Every node remembers a few, and an
//! operator deletes them all if one has leaked. A coordinator that lacks the right one [borrows](Lenders) it.

use std::collections::BTreeMap;
use std::fmt;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use tidemark_dpr::{ClusterId, NodeId};
use tidemark_proto::{Join, TokenKey};

use crate::CoordinatorConfig;

const NO_CLUSTER: ClusterId = ClusterId(0);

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

    /// Encrypts former keys for a link, which may not be encrypted itself.
    pub fn wrap(&self, keys: &[SealingKey]) -> Vec<Vec<u8>> {
        let entropy = blake3::derive_key("tidemark nonces for former keys", &self.0);
        let sealed = keys.iter().map(|key| self.seal(&TokenKey(key.0), NO_CLUSTER, &entropy));
        sealed.map(|it| postcard::to_stdvec(&it).expect("a vector takes any write")).collect()
    }

    fn unwrap(&self, wrapped: &[u8]) -> Option<SealingKey> {
        Some(SealingKey(self.open(&postcard::from_bytes(wrapped).ok()?, NO_CLUSTER)?.0))
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &self.0).expect("it has 32 bytes"))
    }
}

/// What each node that has joined remembers of former secrets.
#[derive(Default)]
pub(super) struct Lenders(BTreeMap<NodeId, Lender>);

#[derive(Clone, PartialEq, Eq)]
struct Lender {
    is_blank: bool,
    wrapped_keys: Vec<Vec<u8>>,
}

impl Lenders {
    /// Says whether that is news.
    pub fn note(&mut self, join: &Join) -> bool {
        let lender =
            Lender { is_blank: join.is_blank, wrapped_keys: join.disk.former_keys.clone() };
        self.0.insert(join.worker.node, lender.clone()) != Some(lender)
    }

    /// Opens the key with another node's help, unless an operator seems to have deleted the former keys.
    ///
    /// A fault takes one node's at most, and an empty machine never had any. So a second node that has
    /// data and no key shows a deletion. So may the first, if just one node has the key, since that one may
    /// have been overlooked.
    pub fn open(
        &self,
        config: &CoordinatorConfig,
        sealed: &SealedKey,
        cluster: ClusterId,
    ) -> Option<TokenKey> {
        let (mut opened, mut lacking) = (Vec::new(), 0);
        for Lender { is_blank, wrapped_keys } in self.0.values() {
            let mut keys = wrapped_keys.iter().filter_map(|it| config.sealing_key.unwrap(it));
            match keys.find_map(|key| key.open(sealed, cluster)) {
                Some(key) => opened.push(key),
                None => lacking += usize::from(!is_blank),
            }
        }
        lacking += usize::from(!self.0.contains_key(&config.node));
        (lacking <= 1 && opened.len() > lacking).then(|| opened.swap_remove(0))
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
            record.open_token_key(&with_secrets(secret, former), &Lenders::default());
            write(record, &mut store)
        };
        assert_eq!(claim("old", &[]), key);
        assert_eq!(claim("new", &["old"]), key);
        assert_eq!(claim("new", &[]), key);
        assert_ne!(claim("old", &[]), key);
    }

    /// From the coordinator's on, each node has the `k`ey, has had it `d`eleted, or is `e`mpty.
    fn borrows(nodes: &str) -> bool {
        let record = Record::found(&with_secrets("old", &[]));
        let config = CoordinatorConfig { node: NodeId(0), ..with_secrets("new", &[]) };
        let lender = |state| {
            let keys = Vec::from_iter((state == 'k').then(|| SealingKey::of("old")));
            Lender { is_blank: state == 'e', wrapped_keys: config.sealing_key.wrap(&keys) }
        };
        let lenders = Lenders((0..).map(NodeId).zip(nodes.chars().map(lender)).collect());
        let opened = lenders.open(&config, &record.sealed_key.unwrap(), record.view.cluster);
        opened == Some(record.view.token_key)
    }

    #[test]
    fn a_former_key_is_borrowed_after_a_fault_and_not_after_a_deletion_that_missed_a_node() {
        for nodes in ["ek", "ekk", "dkk", "eek", "edkk"] {
            assert!(borrows(nodes), "{nodes}");
        }
        for nodes in ["d", "dk", "ddd", "ddk", "edk", "ddkkk"] {
            assert!(!borrows(nodes), "{nodes}");
        }
    }
}
