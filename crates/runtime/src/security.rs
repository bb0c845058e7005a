//! What a process knows that lets it in, and keeps others out.

use std::fmt;
use std::path::PathBuf;

/// The default has no secrets and no TLS: anyone who can connect may do anything.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Security {
    // This keeps clients from acting as peers, and lets a native client share the gateways' tokens
    // (journal/50-adoption-gaps.md). No gain was measured. It is off because it must be supplied.
    // Set it on nodes beyond loopback, and on a client only if that passes sessions to or from
    // gateways.
    /// Known to the cluster's own processes and its operators. If unset, `password` stands in for
    /// it, so that claiming to be a peer is never a way round the password.
    pub peer_secret: Option<String>,
    // This keeps out strangers (journal/18-links-over-tcp.md). No gain was measured. It is off
    // because it must be supplied, and loopback needs none. Set it beyond loopback.
    /// Known to whoever may read and write data.
    pub password: Option<String>,
    // TLS keeps others on the path from reading or taking over a link
    // (journal/18-links-over-tcp.md). That gain has no figure. It is off because it needs
    // certificates, and an early build peaked at 6.9M operations a second with it, against 9.8M
    // (journal/39-the-first-measurements.md). Set it on a network that you do not trust.
    /// Without it the secrets are proved and never sent, but data travels in the clear.
    pub tls: Option<TlsFiles>,
}

impl fmt::Debug for Security {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let redacted = |secret: &Option<String>| secret.as_ref().map(|_| "<secret>");
        f.debug_struct("Security")
            .field("peer_secret", &redacted(&self.peer_secret))
            .field("password", &redacted(&self.password))
            .field("tls", &self.tls)
            .finish()
    }
}

/// PEM files. Addresses change, so a certificate names the service: it must be signed by `ca`, and
/// have the DNS name `tidemark` among its subject alternative names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TlsFiles {
    pub ca: PathBuf,
    /// Read only by a process that listens, as is `key`.
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    /// All that a client needs.
    pub fn trusting(ca: impl Into<PathBuf>) -> TlsFiles {
        TlsFiles { ca: ca.into(), ..TlsFiles::default() }
    }
}
