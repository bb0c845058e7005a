//! As much of etcd's v3 API as the store needs, over its JSON gateway, on whichever member answers.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use hyper::{Request, Uri};
use serde_json::{Value, json};
use tidemark_runtime::TlsFiles;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::timeout_at;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use super::{EtcdError, EtcdOptions};
use crate::http::{Endpoint, runtime};

/// How long a request goes unanswered before it is also sent to the next member. One that was sent
/// to a leader that has been cut off, or passed on to it, is never answered. So this is about how
/// much longer than etcd's election a write then takes.
const MIN_RESEND_AFTER: Duration = Duration::from_millis(60);
/// That wait grows by half with each round of the members, once there have been this many.
const QUICK_ROUNDS: usize = 2;
/// When a call fails for good. It outlasts an election of etcd's.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// Between rounds of members that all refuse at once.
const ROUND_PAUSE: Duration = Duration::from_millis(20);

pub struct Members {
    runtime: Runtime,
    endpoints: Vec<Endpoint>,
    /// The one that answered last.
    current: usize,
    /// Follows how slow etcd has been, so that a slow one is not sent everything twice.
    resend_after: Duration,
}

pub struct Answer {
    pub body: Value,
    /// Another attempt went unanswered, and may have been carried out.
    pub is_repeat: bool,
}

impl Members {
    pub fn new(options: &EtcdOptions) -> Result<Members, EtcdError> {
        let tls = options.tls.as_ref().map(tls_config).transpose().map_err(EtcdError::Tls)?;
        let endpoint = |text: &String| {
            let url = parse_url(text)?;
            let tls = match url.scheme_str() {
                Some("https") => Some(tls.clone().ok_or(EtcdError::NoTlsFiles(text.clone()))?),
                _ => None,
            };
            Ok(Endpoint::new(url, options.source_ip, tls))
        };
        let endpoints = options.urls.iter().map(endpoint).collect::<Result<Vec<_>, _>>()?;
        if endpoints.is_empty() {
            return Err(EtcdError::Url(String::new()));
        }
        let runtime = runtime().map_err(EtcdError::Io)?;
        Ok(Members { runtime, endpoints, current: 0, resend_after: MIN_RESEND_AFTER })
    }

    /// Sends a request to one member after another, and takes the first answer to any of them. It must
    /// be safe to carry out more than once.
    pub fn call(&mut self, method: &str, body: &Value) -> Result<Answer, String> {
        let (body, give_up_at) = (Bytes::from(body.to_string()), Instant::now() + GIVE_UP_AFTER);
        let (members, mut wait) = (self.endpoints.len(), self.resend_after);
        let (mut attempts, mut count, mut send_at) = (JoinSet::new(), 0, Instant::now());
        let mut error = "it did not answer in time".to_owned();
        while Instant::now() < give_up_at {
            if Instant::now() >= send_at {
                let member = (self.current + count) % members;
                let attempt = attempt(self.endpoints[member].take(), method.into(), body.clone());
                attempts.spawn_on(async move { (member, attempt.await) }, self.runtime.handle());
                count += 1;
                if count % members == 0 && count >= QUICK_ROUNDS * members {
                    wait = (wait * 3 / 2).min(GIVE_UP_AFTER);
                }
                send_at = Instant::now() + wait;
            }
            let next = async {
                match attempts.join_next().await {
                    Some(joined) => joined.expect("an attempt neither panics nor is aborted"),
                    None => std::future::pending().await,
                }
            };
            let until = send_at.min(give_up_at).into();
            match self.runtime.block_on(async { timeout_at(until, next).await }) {
                Ok((member, Ok((endpoint, took, body)))) => {
                    (self.current, self.endpoints[member]) = (member, endpoint);
                    self.resend_after = (self.resend_after / 2).max(took * 2).max(MIN_RESEND_AFTER);
                    // Closes the others' connections now, so that none is sent long after this call.
                    self.runtime.block_on(attempts.shutdown());
                    return Ok(Answer { body, is_repeat: count > 1 });
                }
                Ok((member, Err(failure))) => {
                    error = format!("{}: {failure}", self.endpoints[member].url);
                    tracing::debug!("etcd at {error}");
                    let pause = if count % members == 0 { ROUND_PAUSE } else { Duration::ZERO };
                    send_at = send_at.min(Instant::now() + pause);
                }
                Err(_) => {}
            }
        }
        self.runtime.block_on(attempts.shutdown());
        Err(format!("no member of etcd answers; the last was {error}"))
    }

    /// For a request that may as well fail. It waits no longer than a call takes to resend.
    pub fn call_once(&mut self, method: &str, body: Bytes) -> io::Result<()> {
        let attempt = attempt(self.endpoints[self.current].take(), method.into(), body);
        let until = (Instant::now() + self.resend_after).into();
        self.endpoints[self.current] =
            self.runtime.block_on(async { timeout_at(until, attempt).await })??.0;
        Ok(())
    }
}

/// Gives the endpoint back with its connection, and says how long the answer took.
async fn attempt(
    mut endpoint: Endpoint,
    method: String,
    body: Bytes,
) -> io::Result<(Endpoint, Duration, Value)> {
    let (request, sent) =
        (Request::post(format!("/v3/kv/{method}")).body(body.into()), Instant::now());
    let body = endpoint.send(request.map_err(io::Error::other)?).await?;
    Ok((endpoint, sent.elapsed(), serde_json::from_slice(&body)?))
}

pub fn parse_url(text: &str) -> Result<Uri, EtcdError> {
    let full = if text.contains("://") { text.into() } else { format!("http://{text}") };
    let is_usable =
        |url: &Uri| matches!(url.scheme_str(), Some("http" | "https")) && url.host().is_some();
    full.parse().ok().filter(is_usable).ok_or_else(|| EtcdError::Url(text.into()))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is the simplest to build")]
fn tls_config(
    files: &TlsFiles,
) -> Result<Arc<ClientConfig>, Box<dyn std::error::Error + Send + Sync>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(&files.ca)? {
        roots.add(certificate?)?;
    }
    let config = ClientConfig::builder_with_provider(crypto::ring::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    if *files == TlsFiles::trusting(&files.ca) {
        return Ok(config.with_no_client_auth().into());
    }
    let chain = CertificateDer::pem_file_iter(&files.cert)?.collect::<Result<_, _>>()?;
    Ok(config.with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(&files.key)?)?.into())
}

pub fn key(key: &str) -> Value {
    json!({"key": BASE64.encode(key)})
}

/// The keys from `start` up to but not including `end`.
pub fn range(start: &str, end: &str) -> Value {
    json!({"key": BASE64.encode(start), "range_end": BASE64.encode(end)})
}

pub fn put(key: &str, value: &[u8]) -> Value {
    json!({"request_put": {"key": BASE64.encode(key), "value": BASE64.encode(value)}})
}

pub fn delete(start: &str, end: &str) -> Value {
    json!({"request_delete_range": range(start, end)})
}

/// Carries out `changes` if `guard` holds `expected`, or is absent for `None`. If not, reads it.
pub fn transaction(guard: &str, expected: Option<&str>, changes: &[Value]) -> Value {
    let compare = match expected {
        Some(value) => {
            json!({"key": BASE64.encode(guard), "target": "VALUE", "value": BASE64.encode(value)})
        }
        None => json!({"key": BASE64.encode(guard), "target": "CREATE", "create_revision": "0"}),
    };
    json!({"compare": [compare], "success": changes, "failure": [{"request_range": key(guard)}]})
}

/// The keys and values in the answer to a range. The gateway leaves out whatever is empty.
pub fn pairs(answer: &Value) -> Result<Vec<(String, Vec<u8>)>, String> {
    let pair = |pair: &Value| {
        let bytes = |field: &str| BASE64.decode(pair[field].as_str().unwrap_or_default()).ok();
        Some((String::from_utf8(bytes("key")?).ok()?, bytes("value")?))
    };
    let pairs: Option<_> = answer["kvs"].as_array().into_iter().flatten().map(pair).collect();
    pairs.filter(|_| answer["header"].is_object()).ok_or("an answer that is not etcd's".into())
}
