//! TLS configurations, and how they follow a renewed certificate.
//!
//! A client reads its files once. In a node's processes, [`Pems`] from the supervisor
//! [stand in](TlsFiles::stand_in) for the files, and each new connection uses the newest.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex, RwLock};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use rustls::{SupportedCipherSuite, Tls12CipherSuite};
use serde::{Deserialize, Serialize};

use super::{TextFile, TlsFiles};

static STAND_INS: RwLock<Vec<(TlsFiles, Arc<Pems>)>> = RwLock::new(Vec::new());

/// What some [`TlsFiles`] hold.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pems {
    ca: Vec<u8>,
    cert: Vec<u8>,
    key: Vec<u8>,
}

/// One side's TLS configuration, shared by its streams.
#[derive(Clone)]
pub struct Tls(Arc<Source>);

struct Source {
    files: TlsFiles,
    build: Build,
    /// The configuration, and what it was built from.
    built: Mutex<(Side, Arc<Pems>)>,
}

type Build = fn(&TlsFiles, &Pems) -> io::Result<Side>;

#[derive(Clone)]
enum Side {
    Client(Arc<ClientConfig>),
    Server(Arc<ServerConfig>),
}

impl Tls {
    /// For connections that this process makes. Reads `ca`.
    pub fn client(files: &TlsFiles) -> io::Result<Tls> {
        Tls::new(files, &TlsFiles::trusting(&files.ca), |files, pems| files.client(pems, false))
    }

    /// The same, but it shows `cert`, if the files name one.
    pub fn client_with_certificate(files: &TlsFiles) -> io::Result<Tls> {
        Tls::new(files, files, |files, pems| files.client(pems, files.has_certificate()))
    }

    /// For connections that this process accepts. Reads `cert` and `key`.
    pub fn server(files: &TlsFiles) -> io::Result<Tls> {
        Tls::new(files, &TlsFiles { ca: "".into(), ..files.clone() }, TlsFiles::server)
    }

    fn new(files: &TlsFiles, needed: &TlsFiles, build: Build) -> io::Result<Tls> {
        let pems = files.standing_in().map_or_else(|| needed.read().map(Arc::new), Ok)?;
        let built = Mutex::new((build(files, &pems)?, pems));
        Ok(Tls(Arc::new(Source { files: files.clone(), build, built })))
    }

    fn newest(&self) -> io::Result<Side> {
        let Source { files, build, built } = &*self.0;
        let mut built = built.lock().expect("nobody panics with it");
        if let Some(pems) = files.standing_in().filter(|pems| *pems != built.1) {
            *built = (build(files, &pems)?, pems);
        }
        Ok(built.0.clone())
    }

    /// For the next connection that some other library makes.
    pub fn client_config(&self) -> io::Result<Arc<ClientConfig>> {
        match self.newest()? {
            Side::Client(config) => Ok(config),
            Side::Server(_) => Err(ErrorKind::InvalidInput.into()),
        }
    }

    pub(crate) fn start(&self) -> io::Result<rustls::Connection> {
        match self.newest()? {
            Side::Client(config) => ClientConnection::new(config, service_name()).map(Into::into),
            Side::Server(config) => ServerConnection::new(config).map(Into::into),
        }
        .map_err(io::Error::other)
    }
}

impl std::fmt::Debug for Tls {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.files.fmt(f)
    }
}

impl TlsFiles {
    /// Reads those that are named.
    pub fn read(&self) -> io::Result<Pems> {
        let read = |path: &Path| match path.as_os_str().is_empty() {
            true => Ok(Vec::new()),
            false => TextFile::read_lossy(path)
                .map(String::into_bytes)
                .map_err(|error| bad_file(path, error)),
        };
        Ok(Pems { ca: read(&self.ca)?, key: read(&self.key)?, cert: read(&self.cert)? })
    }

    /// From now on, this process uses `pems` in place of these files.
    pub fn stand_in(&self, pems: Pems) {
        let mut all = STAND_INS.write().expect("nobody panics with it");
        all.retain(|(files, _)| files != self);
        all.push((self.clone(), Arc::new(pems)));
    }

    fn standing_in(&self) -> Option<Arc<Pems>> {
        let all = STAND_INS.read().expect("nobody panics with it");
        all.iter().find(|(files, _)| files == self).map(|(_, pems)| pems.clone())
    }

    /// Fails unless processes that all have `pems` could now connect to each other.
    pub fn check_for_node(&self, pems: &Pems) -> io::Result<()> {
        self.server(pems)?;
        let verifier =
            WebPkiServerVerifier::builder_with_provider(self.roots(pems)?.into(), provider());
        let verifier = verifier.build().map_err(|error| bad_file(&self.ca, error))?;
        let (chain, now) = (certificates(&self.cert, &pems.cert)?, UnixTime::now());
        let verdict =
            verifier.verify_server_cert(&chain[0], &chain[1..], &service_name(), &[], now);
        verdict.map(drop).map_err(|error| bad_file(&self.cert, error))
    }

    /// Fails unless `pems` are well formed, and any key is that of its certificate.
    pub fn check_for_client(&self, pems: &Pems) -> io::Result<()> {
        self.client(pems, self.has_certificate()).map(drop)
    }

    fn has_certificate(&self) -> bool {
        *self != TlsFiles::trusting(&self.ca)
    }

    fn roots(&self, pems: &Pems) -> io::Result<RootCertStore> {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(&self.ca, &pems.ca)? {
            roots.add(certificate).map_err(|error| bad_file(&self.ca, error))?;
        }
        Ok(roots)
    }

    fn private_key(&self, pems: &Pems) -> io::Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(&pems.key).map_err(|error| bad_file(&self.key, error))
    }

    fn client(&self, pems: &Pems, shows_certificate: bool) -> io::Result<Side> {
        let builder = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(self.roots(pems)?);
        let config = match shows_certificate {
            true => builder
                .with_client_auth_cert(
                    certificates(&self.cert, &pems.cert)?,
                    self.private_key(pems)?,
                )
                .map_err(|error| bad_file(&self.cert, error))?,
            false => builder.with_no_client_auth(),
        };
        Ok(Side::Client(config.into()))
    }

    fn server(&self, pems: &Pems) -> io::Result<Side> {
        let key = self.private_key(pems)?;
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(certificates(&self.cert, &pems.cert)?, key)
            .map_err(|error| bad_file(&self.cert, error))?;
        config.ignore_client_order = true;
        Ok(Side::Server(config.into()))
    }
}

pub(crate) fn service_name() -> ServerName<'static> {
    ServerName::try_from("tidemark").expect("it is a DNS name")
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is the simplest to build")]
pub fn provider() -> Arc<CryptoProvider> {
    static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
        let mut provider = rustls::crypto::ring::default_provider();
        provider.cipher_suites.sort_by_key(|&suite| with_record_limit(suite).is_some());
        provider.cipher_suites.iter_mut().for_each(lift_record_limit);
        provider.into()
    });
    PROVIDER.clone()
}

/// TLS 1.2 cannot change keys, so rustls closes a connection after 2^24 records of AES-GCM.
fn with_record_limit(suite: SupportedCipherSuite) -> Option<&'static Tls12CipherSuite> {
    match suite {
        SupportedCipherSuite::Tls12(it) if it.common.confidentiality_limit < u64::MAX => Some(it),
        _ => None,
    }
}

/// That close drops a reply, and the client repeats its write. So such a suite is the last choice,
/// and then goes on. journal/410-tls-1-2-records.md says what margin that gives up.
fn lift_record_limit(suite: &mut SupportedCipherSuite) {
    if let Some(limited) = with_record_limit(*suite) {
        let common = CipherSuiteCommon { confidentiality_limit: u64::MAX, ..limited.common };
        let lifted = Box::leak(Box::new(Tls12CipherSuite { common, ..*limited }));
        *suite = SupportedCipherSuite::Tls12(lifted);
    }
}

fn certificates(path: &Path, pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>() {
        Ok(all) if all.is_empty() => Err(bad_file(path, "it holds no PEM certificate")),
        result => result.map_err(|error| bad_file(path, error)),
    }
}

fn bad_file(path: &Path, why: impl std::fmt::Display) -> io::Error {
    io::Error::new(
        ErrorKind::InvalidInput,
        format!("cannot use '{}' for TLS: {why}", path.display()),
    )
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustls::CipherSuite::{
        self, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 as AES,
        TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256 as CHACHA,
    };
    use rustls::Connection;

    use super::*;

    fn carry(from: &mut Connection, to: &mut Connection) {
        let mut records = Vec::new();
        while from.wants_write() {
            from.write_tls(&mut records).unwrap();
        }
        to.read_tls(&mut &records[..]).unwrap();
        to.process_new_packets().unwrap();
    }

    /// The server's end of a connection from a client that offers these suites, in this order.
    fn accept_tls_1_2(offered: &[CipherSuite]) -> Connection {
        let key = rcgen::KeyPair::generate().unwrap();
        let params = rcgen::CertificateParams::new(["tidemark".to_owned()]).unwrap();
        let cert = params.self_signed(&key).unwrap().pem().into_bytes();
        let pems = Pems { ca: cert.clone(), cert, key: key.serialize_pem().into_bytes() };
        let (files, ours) = (TlsFiles::default(), provider());
        let find = |name: &_| *ours.cipher_suites.iter().find(|it| it.suite() == *name).unwrap();
        let cipher_suites = offered.iter().map(find).collect();
        let theirs = CryptoProvider { cipher_suites, ..(*ours).clone() };
        let config = ClientConfig::builder_with_provider(theirs.into())
            .with_protocol_versions(&[&rustls::version::TLS12])
            .unwrap()
            .with_root_certificates(files.roots(&pems).unwrap())
            .with_no_client_auth();
        let mut client = ClientConnection::new(config.into(), service_name()).unwrap().into();
        let Ok(Side::Server(config)) = files.server(&pems) else { panic!("no server") };
        let mut server = Connection::from(ServerConnection::new(config).unwrap());
        while server.is_handshaking() {
            carry(&mut client, &mut server);
            carry(&mut server, &mut client);
        }
        server
    }

    #[test]
    fn tls_1_2_prefers_the_cipher_that_needs_no_change_of_keys() {
        let server = accept_tls_1_2(&[AES, CHACHA]);
        assert_eq!(server.negotiated_cipher_suite().unwrap().suite(), CHACHA);
    }

    /// Rustls would end the connection with an alert, whose length is not that of these records.
    fn assert_outlasts_the_record_limit(suite: CipherSuite) {
        let mut server = accept_tls_1_2(&[suite]);
        let mut send = || {
            server.writer().write_all(b"x").unwrap();
            server.write_tls(&mut io::sink()).unwrap()
        };
        let record_bytes = send();
        (0..1 << 24).for_each(|record| assert_eq!(send(), record_bytes, "record {record}"));
    }

    #[test]
    fn tls_1_2_with_aes_is_not_cut_for_its_count_of_records() {
        assert_outlasts_the_record_limit(AES);
    }

    #[test]
    fn tls_1_2_with_chacha_is_not_cut_for_its_count_of_records() {
        assert_outlasts_the_record_limit(CHACHA);
    }
}
