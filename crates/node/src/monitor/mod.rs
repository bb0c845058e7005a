//! The supervisor's HTTP port. A scrape makes no work for workers or gateways.
//!
//! | Path | Answer |
//! | --- | --- |
//! | `/live` | 200 if this node's processes run |
//! | `/ready` | 200 if it also serves its shards, and has its copies and its vote. For a load balancer |
//! | `/health` | 200 if the whole cluster is healthy |
//! | `/` | the web page, which draws `/summary.json` |
//! | `/login` | has a browser ask for the [token](login) that shows keys |
//! | `/metrics` | OpenMetrics |
//! | `/processes` | this node's processes, for `tidemark status` |
//! | `/restart` | takes an [order](crate::restart_orders) from `tidemark restart` |
//! | `/users` | the changes of users, sealed, for another node |
//!
//! The first three say only yes or no. Off loopback, the others need the metrics token.

mod login;
mod metrics;
mod page;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use tidemark_dpr::NodeId;
use tidemark_proto::ClusterStatus;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use self::login::Clearance;
use self::page::{Rates, Sources, Surveyor};
use super::{Cluster, Config, NodeError, Process, ProcessList, Role, State};
use crate::access::Access;
use crate::admin::{Admin, AdminError, Report, is_ready};
use crate::restart_orders::{PROOF, RestartOrders};

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 8192;
/// Each connection carries one request, and is cut after this long.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// However often anyone asks here, the coordinator is asked at most once in this long.
const STATUS_GOOD_FOR: Duration = Duration::from_millis(250);

const PLAIN: &str = "text/plain; charset=utf-8";
const JSON: &str = "application/json";
const ONLY_OWN_FILES: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The header in which `tidemark status` gives the [`name_tag`] of the cluster that it asks about.
pub(crate) const MEANT_FOR: &str = "tidemark-cluster";

/// A hash, since a name may have characters that a header may not.
pub(crate) fn name_tag(cluster: &Cluster) -> String {
    blake3::hash(cluster.config.name.as_bytes()).to_string()
}

struct Monitor {
    cluster: Arc<Cluster>,
    node: NodeId,
    list: ProcessList,
    orders: Arc<RestartOrders>,
    access: Access,
    last_status: Remembered,
    last_health: Remembered,
    rates: Mutex<Rates>,
    surveyor: Surveyor,
}

/// The coordinator's latest answer to one question.
#[derive(Default)]
struct Remembered(Mutex<Option<(Instant, Result<ClusterStatus, String>)>>);

impl Remembered {
    fn or_ask(
        &self,
        ask: impl FnOnce() -> Result<ClusterStatus, AdminError>,
    ) -> Result<ClusterStatus, String> {
        let mut last = self.0.lock().unwrap();
        last.take_if(|(at, _)| at.elapsed() > STATUS_GOOD_FOR);
        let ask = || {
            let status = ask().map_err(|error| error.to_string());
            (Instant::now(), status)
        };
        last.get_or_insert_with(ask).1.clone()
    }
}

/// Serves each node's port, from one thread, for as long as the process lives.
pub fn start(
    cluster: &Arc<Cluster>,
    nodes: &[NodeId],
    list: &ProcessList,
    orders: &Arc<RestartOrders>,
    access: &Access,
) -> Result<(), NodeError> {
    let runtime = crate::http::runtime()?;
    for &node in nodes {
        let address = cluster.machines[&node].listen(Role::Supervisor);
        let listener = runtime.block_on(TcpListener::bind(address));
        let listener = listener.map_err(|error| NodeError::Listen { address, error })?;
        let (cluster, list, orders) = (cluster.clone(), list.clone(), orders.clone());
        let (last_status, last_health, rates, surveyor) = Default::default();
        let monitor = Monitor {
            cluster,
            node,
            list,
            orders,
            access: access.clone(),
            last_status,
            last_health,
            rates,
            surveyor,
        };
        runtime.spawn(accept(listener, Arc::new(monitor)));
    }
    let serve = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("monitor".into()).spawn(serve)?;
    Ok(())
}

async fn accept(listener: TcpListener, monitor: Arc<Monitor>) {
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut visits = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        // Strangers who connect and say nothing must not keep out a load balancer's check.
        visits.retain(|visit| !visit.is_finished());
        if room.available_permits() == 0
            && let Some(oldest) = visits.pop_front()
        {
            oldest.abort();
        }
        let place = room.clone().acquire_owned().await.expect("it is never closed");
        let (monitor, place) = (monitor.clone(), Arc::new(place));
        let service = hyper::service::service_fn(move |request: Request<_>| {
            // The place is held until the answer is made, even if the asker has left.
            let (monitor, place, request) = (monitor.clone(), place.clone(), request.map(drop));
            let answering = tokio::task::spawn_blocking(move || (monitor.answer(&request), place));
            async { Ok::<_, Infallible>(answering.await.expect("answering does not panic").0) }
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(socket), service);
        visits.push_back(tokio::spawn(tokio::time::timeout(CONNECTION_TIMEOUT, connection)));
    }
}

impl Monitor {
    fn answer(&self, request: &Request<()>) -> Response<Full<Bytes>> {
        let verdict = |is_well| match is_well {
            true => (StatusCode::OK, PLAIN, "ok\n".into()),
            false => (StatusCode::SERVICE_UNAVAILABLE, PLAIN, "see `tidemark status`\n".into()),
        };
        let clearance = login::clearance(&self.cluster, self.node, request);
        let (code, kind, body): (_, _, String) = match request.uri().path() {
            "/live" => verdict(self.processes().iter().all(|p| p.state == State::Running)),
            "/ready" => {
                let open = self.health().ok().filter(|it| !it.is_closed);
                verdict(open.is_some_and(|it| is_ready(self.node, &self.processes(), &it)))
            }
            "/health" => verdict(self.report(&self.config(), self.health()).is_healthy()),
            _ if clearance == Clearance::Probes => {
                let how = "send the output of `tidemark metrics-token` as a bearer token, or in a \
                           browser as the password of any user\n";
                (StatusCode::UNAUTHORIZED, PLAIN, how.into())
            }
            _ if request
                .headers()
                .get(MEANT_FOR)
                .is_some_and(|it| *it != name_tag(&self.cluster)) =>
            {
                let name = &self.cluster.config.name;
                let why = format!("its address now belongs to the cluster `{name}`\n");
                (StatusCode::MISDIRECTED_REQUEST, PLAIN, why)
            }
            "/restart" => match self.restart(request) {
                Ok(()) => verdict(true),
                Err((code, why)) => (code, PLAIN, why),
            },
            "/users" => match self.access.answer(request) {
                Ok(sealed) => (StatusCode::OK, PLAIN, sealed),
                Err(why) => (StatusCode::CONFLICT, PLAIN, why),
            },
            "/metrics" => (StatusCode::OK, OPEN_METRICS, self.metrics()),
            "/processes" => (
                StatusCode::OK,
                JSON,
                serde_json::to_string(&self.processes()).expect("plain data"),
            ),
            "/summary.json" => (StatusCode::OK, JSON, self.summary(clearance)),
            "/login" if clearance < Clearance::KeyNames => {
                let how =
                    "log in with any name, and the output of `tidemark metrics-token --keys`\n";
                (StatusCode::UNAUTHORIZED, PLAIN, how.into())
            }
            "/login" => (StatusCode::SEE_OTHER, PLAIN, String::new()),
            path => match page::file(path) {
                Some((kind, text)) => (StatusCode::OK, kind, text.into()),
                None => (
                    StatusCode::NOT_FOUND,
                    PLAIN,
                    "try /, /metrics, /health, /ready or /live\n".into(),
                ),
            },
        };
        let mut response = Response::builder().status(code).header(header::CONTENT_TYPE, kind);
        if code == StatusCode::UNAUTHORIZED {
            response = response.header(header::WWW_AUTHENTICATE, "Basic realm=\"Tidemark\"");
        }
        if code == StatusCode::SEE_OTHER {
            response = response.header(header::LOCATION, "./");
        }
        let response = response.header(header::CACHE_CONTROL, "no-store");
        let response = response.header(header::CONTENT_SECURITY_POLICY, ONLY_OWN_FILES);
        response.body(body.into()).expect("the headers are constants")
    }

    fn restart(&self, request: &Request<()>) -> Result<(), (StatusCode, String)> {
        let given = request.headers().get(PROOF).and_then(|it| it.to_str().ok());
        let is_proven = given
            .is_some_and(|it| self.orders.redeem(it, &self.cluster, self.node, &self.processes()));
        // On loopback there may be no secret.
        if !is_proven || !login::is_addressed_by_number(request) {
            let why = "the order is not from a holder of the peer secret, or its gateway has \
                       started again since it was given\n";
            return Err((StatusCode::FORBIDDEN, why.into()));
        }
        let refuse = |error| (StatusCode::CONFLICT, format!("it could not start again: {error}\n"));
        self.orders.give(&self.cluster, self.node).map_err(refuse)
    }

    fn summary(&self, clearance: Clearance) -> String {
        let config = self.config();
        let report = self.report(&config, self.status());
        let status = report.status.as_ref();
        let rates = status.map(|it| self.rates.lock().unwrap().update(Instant::now(), it));
        let rates = rates.unwrap_or_default();
        let survey = self.surveyor.survey(&self.cluster, self.node, status, &rates);
        let shows_keys = clearance == Clearance::KeyNames;
        page::summary(&Sources { report, config, rates, survey, shows_keys }).to_string()
    }

    fn processes(&self) -> Vec<Process> {
        let mut processes = self.list.processes();
        processes.retain(|process| process.node == Some(self.node));
        processes
    }

    /// As the file has it now. `tidemark status` would read that too, and so would not miss a node that
    /// has been deleted from it.
    fn config(&self) -> Config {
        let current = self.cluster.config_file.as_deref().and_then(|it| Config::load(it).ok());
        current.unwrap_or_else(|| self.cluster.config.clone())
    }

    /// The one verdict of `/health`, the page and the metrics.
    fn report(&self, config: &Config, status: Result<ClusterStatus, String>) -> Report {
        Report::at_node(self.node, config, self.processes(), status)
    }

    fn status(&self) -> Result<ClusterStatus, String> {
        self.last_status.or_ask(|| Admin::new(&self.cluster).status())
    }

    fn health(&self) -> Result<ClusterStatus, String> {
        self.last_health.or_ask(|| Admin::new(&self.cluster).health(self.node))
    }

    /// Only the leader's node speaks for the shards, so each has one series however many nodes
    /// there are.
    fn metrics(&self) -> String {
        let may_lead = self.cluster.machines[&self.node].runs_coordinator;
        let status = may_lead.then(|| self.status().ok()).flatten();
        let status = status.filter(|status| status.leader == self.node);
        let report = status.map(|status| self.report(&self.config(), Ok(status)));
        metrics::render(&self.processes(), report.as_ref())
    }
}
