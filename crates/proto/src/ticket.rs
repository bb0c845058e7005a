//! How a native client asks a gateway for the workers' addresses.

/// What a native client shows a gateway in place of the password, since it cannot tell who listens
/// there. It is good for the workers' addresses, and for nothing else.
pub fn seeds_ticket(password: &str) -> blake3::Hash {
    blake3::derive_key("tidemark seeds ticket 1", password.as_bytes()).into()
}
