//! What a request may see.
//!
//! The names of keys are data, and the metrics token lies in Prometheus's config. So they take another
//! token, which is asked for wherever a Redis client would be asked for a password.

use std::net::IpAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hyper::http::uri::Authority;
use hyper::{Request, header};
use tidemark_dpr::NodeId;

use crate::Cluster;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clearance {
    Probes,
    Metrics,
    KeyNames,
}

pub fn clearance(cluster: &Cluster, node: NodeId, request: &Request<()>) -> Clearance {
    // Hashes compare in constant time.
    let given = token_in(request).map(|token| blake3::hash(token.as_bytes()));
    let has = |token: String| given == Some(blake3::hash(token.as_bytes()));
    let is_open = cluster.config.password_file.is_none() && is_addressed_by_number(request);
    let is_loopback = cluster.machines[&node].listen_ip.is_loopback();
    if has(cluster.key_names_token()) || (is_loopback && is_open) {
        Clearance::KeyNames
    } else if has(cluster.metrics_token()) || is_loopback {
        Clearance::Metrics
    } else {
        Clearance::Probes
    }
}

fn token_in(request: &Request<()>) -> Option<String> {
    let credentials = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?;
    match credentials.split_once(' ')? {
        ("Bearer", token) => Some(token.to_owned()),
        ("Basic", encoded) => {
            let pair = String::from_utf8(BASE64.decode(encoded).ok()?).ok()?;
            Some(pair.split_once(':')?.1.to_owned())
        }
        _ => None,
    }
}

/// Any web site can point a name of its own at a loopback address, and then read the answers.
fn is_addressed_by_number(request: &Request<()>) -> bool {
    let host = request.headers().get(header::HOST);
    host.and_then(|it| Authority::try_from(it.as_bytes()).ok()).is_some_and(|it| {
        it.host() == "localhost" || it.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}
