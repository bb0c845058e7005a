//! Connecting to S3. A request may be slow for as long as it is not silent.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::stream;
use http_body_util::BodyExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};
use tokio::time::Instant;

/// A request that is refused for the moment is sent again for this long, before its caller hears of it.
const RETRY_FOR: Duration = Duration::from_secs(10);
const TIMEOUTS: [(ClientConfigKey, &str); 2] =
    [(ClientConfigKey::ReadTimeout, "30s"), (ClientConfigKey::Timeout, "15m")];
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer body is sent in pieces of this size, and timed by them.
const PIECE_BYTES: usize = 64 << 10;
/// An upload is given up once no piece has left for this long, and for the time that the slowest link
/// needs for what may lie in the sockets' buffers.
const SILENCE: Duration = Duration::from_secs(30);
const BUFFERED_BYTES: usize = 8 << 20;
const SLOWEST_BYTES_PER_S: usize = 128 << 10;
/// One of these must say where a bucket is. Nothing is sent to a server that was only guessed.
const S3_LOCATORS: [&str; 5] =
    ["AWS_REGION", "AWS_DEFAULT_REGION", "AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"];
const S3_CREDENTIALS: [&str; 2] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
/// It may be set and empty.
const S3_TOKEN: &str = "AWS_SESSION_TOKEN";

#[allow(deprecated, reason = "ring is the provider that Tidemark builds")]
pub(super) fn open(bucket: &str, prefix: &str) -> object_store::Result<Arc<dyn ObjectStore>> {
    // It fails only if one is installed already.
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
    // Plain HTTP is used only for an endpoint that says `http://`.
    let builder = AmazonS3Builder::from_env().with_allow_http(true).with_retry(retry);
    let builder = TIMEOUTS.iter().fold(builder, |builder, &(key, timeout)| {
        builder.with_config(AmazonS3ConfigKey::Client(key), timeout)
    });
    let store = builder.with_http_connector(Connector).with_bucket_name(bucket).build()?;
    Ok(Arc::new(PrefixStore::new(store, Path::parse(prefix)?)))
}

#[derive(Debug)]
struct Connector;

/// The usual client's `ReadTimeout` runs from a request's start, so it would limit a whole upload.
#[derive(Debug)]
struct Clients {
    usual: HttpClient,
    for_uploads: reqwest::Client,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let failed = |error| object_store::Error::Generic { store: "S3", source: Box::new(error) };
        let for_uploads = client_for_uploads(options).map_err(failed)?;
        Ok(HttpClient::new(Clients {
            usual: ReqwestConnector::default().connect(options)?,
            for_uploads,
        }))
    }
}

/// It takes the same way as the usual one.
fn client_for_uploads(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    let option = |key| options.get_config_value(&key);
    let is_lax = option(ClientConfigKey::AllowInvalidCertificates).is_some_and(|it| it == "true");
    let mut builder = reqwest::Client::builder().http1_only().connect_timeout(CONNECT_TIMEOUT);
    if let Some(proxy) = option(ClientConfigKey::ProxyUrl) {
        let excluded = option(ClientConfigKey::ProxyExcludes)
            .and_then(|it| reqwest::NoProxy::from_string(&it));
        builder = builder.proxy(reqwest::Proxy::all(proxy)?.no_proxy(excluded));
        if let Some(authority) = option(ClientConfigKey::ProxyCaCertificate) {
            builder =
                builder.tls_certs_merge([reqwest::Certificate::from_pem(authority.as_bytes())?]);
        }
    }
    builder.danger_accept_invalid_certs(is_lax).build()
}

#[async_trait::async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = request.body().content_length();
        if bytes <= PIECE_BYTES {
            return self.usual.execute(request).await;
        }
        let sent_at = Arc::new(Mutex::new(Instant::now()));
        let to_drain = bytes.min(BUFFERED_BYTES) / SLOWEST_BYTES_PER_S;
        let deadline = || {
            *sent_at.lock().expect("nobody panics with it")
                + SILENCE
                + Duration::from_secs(to_drain as u64)
        };
        let silence = std::pin::pin!(async {
            while Instant::now() < deadline() {
                tokio::time::sleep_until(deadline()).await;
            }
        });
        match select(std::pin::pin!(self.upload(request, sent_at.clone())), silence).await {
            Either::Left((response, _)) => response,
            Either::Right(_) => {
                let error = std::io::Error::other("an upload has stood still for too long");
                Err(HttpError::new(HttpErrorKind::Timeout, error))
            }
        }
    }
}

impl Clients {
    async fn upload(
        &self,
        request: HttpRequest,
        sent_at: Arc<Mutex<Instant>>,
    ) -> Result<HttpResponse, HttpError> {
        let ((head, mut body), mut pieces) = (request.into_parts(), Vec::new());
        while let Some(frame) = body.frame().await {
            let data = frame?.into_data().unwrap_or_default();
            pieces.extend(data.chunks(PIECE_BYTES).map(|it| data.slice_ref(it)));
        }
        let bytes: usize = pieces.iter().map(Bytes::len).sum();
        let pieces = stream::iter(pieces.into_iter().map(move |piece| {
            *sent_at.lock().expect("nobody panics with it") = Instant::now();
            Ok::<_, HttpError>(piece)
        }));
        let mut headers = head.headers;
        headers.insert(reqwest::header::CONTENT_LENGTH, bytes.into());
        let request = self.for_uploads.request(head.method, head.uri.to_string()).headers(headers);
        let failed =
            |it: reqwest::Error| HttpError::new(HttpErrorKind::Interrupted, it.without_url());
        let answer =
            request.body(reqwest::Body::wrap_stream(pieces)).send().await.map_err(failed)?;
        let (status, headers) = (answer.status(), answer.headers().clone());
        let mut response = HttpResponse::new(answer.bytes().await.map_err(failed)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

/// `object_store` panics at a value that cannot go in a request. No value is quoted, since it may be a secret.
pub(super) fn check_variables(
    variables: impl Iterator<Item = [String; 2]>,
) -> std::result::Result<(), String> {
    let mut is_located = false;
    for [name, value] in variables {
        let is_locator = S3_LOCATORS.contains(&&*name);
        let is_sent = is_locator
            || S3_CREDENTIALS.contains(&&*name)
            || (name == S3_TOKEN && !value.is_empty());
        let is_plain = !value.is_empty() && value.bytes().all(|it| it.is_ascii_graphic());
        if is_sent && !is_plain {
            return Err(format!(
                "{name} is empty, or has a space, a line's end or a character outside ASCII"
            ));
        } else if is_locator && name.contains("ENDPOINT") && !is_endpoint(&value) {
            return Err(format!("{name} must be like https://host:port, with no user or password"));
        } else if is_locator
            && name.contains("REGION")
            && !is_endpoint(&format!("https://s3.{value}.example"))
        {
            return Err(format!("{name} is not the name of a region"));
        }
        is_located |= is_locator;
    }
    let how = "set AWS_REGION, or AWS_ENDPOINT_URL for a server other than Amazon's";
    if is_located { Ok(()) } else { Err(how.into()) }
}

fn is_endpoint(text: &str) -> bool {
    let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._:/[]".contains(c);
    let is_http = |url: reqwest::Url| ["http", "https"].contains(&url.scheme());
    text.contains("://") && text.chars().all(is_plain) && text.parse().is_ok_and(is_http)
}

#[cfg(test)]
mod tests {
    /// It only looks at text, and sends nothing.
    #[test]
    fn variables_that_cannot_go_in_a_request_are_named_and_not_quoted() {
        let check = |name: &str, value: &str| {
            let variables = [["AWS_ENDPOINT", "http://127.0.0.1:9000"], [name, value]];
            super::check_variables(variables.into_iter().map(|it| it.map(String::from)))
        };
        for (name, value) in [
            ("AWS_ENDPOINT_URL", "secret:9000"),
            ("AWS_ENDPOINT_URL", "http://me:secret@127.0.0.1"),
            ("AWS_ENDPOINT_URL", "http://secret:port"),
            ("AWS_ACCESS_KEY_ID", "secret\n"),
            ("AWS_SESSION_TOKEN", "secret\n"),
            ("AWS_REGION", "secret{"),
        ] {
            let why = check(name, value).unwrap_err();
            assert!(why.contains(name) && !why.contains("secret"), "{why}");
        }
        assert_eq!(
            [check("AWS_REGION", "eu-west-1"), check("AWS_SESSION_TOKEN", "")],
            [Ok(()), Ok(())]
        );
    }
}
