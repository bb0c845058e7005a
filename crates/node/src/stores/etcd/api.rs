//! As much of etcd's v3 API as the store needs, over its JSON gateway, on whichever member answers.

use std::io;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use hyper::{Request, Uri};
use serde_json::{Value, json};
use tidemark_runtime::Tls;
use tokio::runtime::Runtime;

use super::{EtcdError, EtcdOptions};
use crate::http::{Endpoint, runtime};

/// How long a member gets before the next is tried. It is well under a lease, so that workers do
/// not notice a member that hangs.
const FIRST_TIMEOUT: Duration = Duration::from_millis(150);
/// While the member in use takes longer than that, another is tried this often.
const COMPARE_EVERY: Duration = Duration::from_millis(500);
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
    timeout: Duration,
    /// How long the last answer took.
    latency: Duration,
    /// The member that was last compared with a slow one, and when.
    compared: (usize, Instant),
}

pub struct Answer {
    pub body: Value,
    /// An earlier attempt went unanswered, and may have been carried out.
    pub is_repeat: bool,
}

impl Members {
    pub fn new(options: &EtcdOptions) -> Result<Members, EtcdError> {
        let tls = options.tls.as_ref().map(Tls::client_with_certificate).transpose();
        let tls = tls.map_err(|error| EtcdError::Tls(error.into()))?;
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
            return Err(EtcdError::Url);
        }
        let runtime = runtime().map_err(EtcdError::Io)?;
        let (latency, compared) = (Duration::ZERO, (0, Instant::now()));
        Ok(Members { runtime, endpoints, current: 0, timeout: FIRST_TIMEOUT, latency, compared })
    }

    /// Sends a request until a member answers. It must be safe to carry out more than once.
    pub fn call(&mut self, method: &str, body: &Value) -> Result<Answer, String> {
        let (body, start) = (Bytes::from(body.to_string()), Instant::now());
        let (mut attempts, rival) = (0, self.due_rival());
        if let Some(rival) = rival {
            // If it is no better, or is down, little time is lost.
            let timeout = FIRST_TIMEOUT.max(self.latency / 2);
            let outcome = self.attempt_at(rival, timeout, method, body.clone());
            self.compared = (rival, Instant::now());
            if let Ok(body) = outcome {
                self.current = rival;
                self.note_latency(start.elapsed());
                return Ok(Answer { body, is_repeat: false });
            }
        }
        loop {
            let sent = Instant::now();
            let error = match self.attempt(method, body.clone()) {
                Ok(body) => {
                    self.note_latency(sent.elapsed());
                    return Ok(Answer { body, is_repeat: attempts > 0 || rival.is_some() });
                }
                Err(error) => format!("{}: {error}", self.endpoints[self.current].url),
            };
            tracing::debug!("etcd at {error}");
            self.current = (self.current + 1) % self.endpoints.len();
            attempts += 1;
            if attempts % self.endpoints.len() == 0 {
                // Even after the last round, or members that are all slow would never be heard.
                self.timeout = (self.timeout * 3 / 2).min(GIVE_UP_AFTER);
                if start.elapsed() > GIVE_UP_AFTER {
                    return Err(format!("no member of etcd answers; the last was {error}"));
                }
                std::thread::sleep(ROUND_PAUSE);
            }
        }
    }

    pub fn count(&self) -> usize {
        self.endpoints.len()
    }

    /// Moves on from the member that answered last, and gives its URL.
    pub fn pass_over(&mut self) -> String {
        let url = self.endpoints[self.current].url.to_string();
        self.current = (self.current + 1) % self.endpoints.len();
        url
    }

    fn note_latency(&mut self, latency: Duration) {
        self.timeout = (self.timeout / 2).max(latency * 2).max(FIRST_TIMEOUT);
        self.latency = latency;
    }

    /// The timeout follows a member that slows gradually, so that one is never left for failing.
    fn due_rival(&self) -> Option<usize> {
        let ((last, at), count) = (self.compared, self.endpoints.len());
        let mut others = (1..=count).map(|step| (last + step) % count);
        let is_due = self.latency > FIRST_TIMEOUT && at.elapsed() >= COMPARE_EVERY;
        others.find(|&member| is_due && member != self.current)
    }

    pub fn attempt(&mut self, method: &str, body: Bytes) -> io::Result<Value> {
        self.attempt_at(self.current, self.timeout, method, body)
    }

    fn attempt_at(
        &mut self,
        member: usize,
        timeout: Duration,
        method: &str,
        body: Bytes,
    ) -> io::Result<Value> {
        let request = Request::post(format!("/v3/kv/{method}")).body(body.into());
        let sending = self.endpoints[member].send(request.map_err(io::Error::other)?);
        let body = self.runtime.block_on(async { tokio::time::timeout(timeout, sending).await })?;
        Ok(serde_json::from_slice(&body.map_err(with_advice)?)?)
    }
}

/// Says what to do about the refusals that no waiting ends.
fn with_advice(error: io::Error) -> io::Error {
    let text = error.to_string();
    if text.starts_with("404 ") {
        io::Error::other(format!(
            "{text}. It must be the client URL of etcd 3.4 or later. If etcd reads a config file, put \
             `enable-grpc-gateway: true` in it"
        ))
    } else if text.contains("database space exceeded") {
        io::Error::other(
            "database space exceeded, so it takes no writes. Run `etcdctl compact REVISION` with the \
             revision from `etcdctl endpoint status -w json`, then `etcdctl defrag --cluster`, and \
             then `etcdctl alarm disarm`",
        )
    } else {
        error
    }
}

pub fn parse_url(text: &str) -> Result<Uri, EtcdError> {
    let full = if text.contains("://") { text.into() } else { format!("http://{text}") };
    let is_usable =
        |url: &Uri| matches!(url.scheme_str(), Some("http" | "https")) && url.host().is_some();
    full.parse()
        .ok()
        .filter(|url| is_usable(url) && !text.contains(['@', '?', '#']))
        .ok_or(EtcdError::Url)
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{TcpListener, TcpStream};
    use std::thread;

    use super::*;

    /// A member that answers every request with its name, after `delay`. Returns its URL.
    fn member(name: char, delay: Duration) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let serve = move |socket: TcpStream| {
            // Each request ends with its body, which is `{}`.
            for _ in BufReader::new(&socket).split(b'}').map_while(Result::ok) {
                thread::sleep(delay);
                let answer = format!("HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n\"{name}\"");
                let _ = (&socket).write_all(answer.as_bytes());
            }
        };
        thread::spawn(move || {
            listener.incoming().flatten().for_each(|it| drop(thread::spawn(move || serve(it))));
        });
        url
    }

    #[test]
    fn members_that_are_all_slow_are_heard_in_the_end() {
        let urls = "abcde".chars().map(|name| member(name, Duration::from_millis(1300))).collect();
        let options = EtcdOptions { urls, cluster_name: String::new(), source_ip: None, tls: None };
        let mut members = Members::new(&options).unwrap();
        // One round of such attempts outlasts a call.
        members.timeout = Duration::from_millis(1100);
        assert!((0..2).any(|_| members.call("range", &json!({})).is_ok()));
    }

    #[test]
    fn a_member_that_has_grown_slow_is_left_though_it_answers_within_the_timeout() {
        let [slow, hung] = [1, 60].map(Duration::from_secs);
        let urls = vec![member('a', slow), member('b', hung), member('c', Duration::ZERO)];
        let options = EtcdOptions { urls, cluster_name: String::new(), source_ip: None, tls: None };
        let mut members = Members::new(&options).unwrap();
        members.note_latency(2 * slow);
        assert!((0..10).any(|_| members.call("range", &json!({})).unwrap().body == "c"));
    }
}
