//! Looks up host names, without letting a slow name server hold anything up for long.
//!
//! While the first of two name servers is down, the C library takes five seconds over every name.

use std::collections::BTreeMap;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, thread};

use tokio::sync::watch;

const MAX_LOOKUPS_AT_ONCE: usize = 256;

/// A name's addresses, of which there is at least one, or why it has none.
pub(crate) type Lookup = Result<Vec<IpAddr>, String>;

pub(crate) fn look_up(host: &str) -> Lookup {
    let found = (host, 0).to_socket_addrs().map_err(|error| error.to_string())?;
    let ips: Vec<_> = found.map(|address| address.ip()).collect();
    if ips.is_empty() { Err("it has no address".into()) } else { Ok(ips) }
}

/// Looks them up side by side.
pub(crate) fn look_up_all<'a>(
    hosts: impl Iterator<Item = &'a str>,
) -> io::Result<BTreeMap<&'a str, Lookup>> {
    let (literals, names): (Vec<_>, Vec<_>) = hosts.partition(|it| it.parse::<IpAddr>().is_ok());
    let in_turn = |hosts: &[&'a str]| Vec::from_iter(hosts.iter().map(|&it| (it, look_up(it))));
    thread::scope(|scope| {
        let shares = names.chunks(names.len().div_ceil(MAX_LOOKUPS_AT_ONCE).max(1));
        let start = |share| thread::Builder::new().spawn_scoped(scope, move || in_turn(share));
        let threads = shares.map(start).collect::<io::Result<Vec<_>>>()?;
        let found = threads.into_iter().flat_map(|it| it.join().expect("a lookup does not panic"));
        Ok(found.chain(in_turn(&literals)).collect())
    })
}

/// A host that is dialled again and again. It keeps the addresses that were found last.
pub(crate) struct KnownHost(Arc<Shared>);

struct Shared {
    name: String,
    latest: watch::Sender<Option<Lookup>>,
    is_being_looked_up: AtomicBool,
}

impl KnownHost {
    pub fn new(name: &str) -> KnownHost {
        let (latest, is_being_looked_up) = Default::default();
        KnownHost(Arc::new(Shared { name: name.into(), latest, is_being_looked_up }))
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// Starts a lookup, and waits for it only if none has ever succeeded. It outlasts the future.
    pub async fn addresses(&self) -> io::Result<Vec<IpAddr>> {
        self.addresses_by(look_up).await
    }

    async fn addresses_by(&self, look_up: fn(&str) -> Lookup) -> io::Result<Vec<IpAddr>> {
        if let Ok(ip) = self.name().parse() {
            return Ok(vec![ip]);
        }
        let (shared, mut latest) = (self.0.clone(), self.0.latest.subscribe());
        if !shared.is_being_looked_up.swap(true, Ordering::AcqRel) {
            shared.latest.send_modify(|latest| drop(latest.take_if(|it| it.is_err())));
            let run = move || shared.note(look_up(&shared.name));
            if let Err(error) = thread::Builder::new().name("resolver".into()).spawn(run) {
                self.0.note(Err(error.to_string()));
            }
        }
        let found = latest.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
        let failed = |error| io::Error::other(format!("cannot resolve `{}`: {error}", self.name()));
        found.expect("it was waited for").map_err(failed)
    }
}

impl Shared {
    fn note(&self, found: Lookup) {
        self.latest.send_modify(|latest| {
            if found.is_ok() || latest.is_none() {
                *latest = Some(found);
            }
            self.is_being_looked_up.store(false, Ordering::Release);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::http::runtime;

    const IP: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

    #[test]
    fn a_host_keeps_its_addresses_while_lookups_fail_or_hang() {
        let (host, runtime) = (KnownHost::new("etcd.test"), runtime().unwrap());
        let ask = |look_up| runtime.block_on(host.addresses_by(look_up));
        let error = ask(|_| Err("no such name".into())).unwrap_err();
        assert_eq!(error.to_string(), "cannot resolve `etcd.test`: no such name");
        assert_eq!(ask(|_| Ok(vec![IP])).unwrap(), [IP]);

        let mut ended = host.0.latest.subscribe();
        assert_eq!(ask(|_| Err("no such name".into())).unwrap(), [IP]);
        let is_over = |_: &_| !host.0.is_being_looked_up.load(Ordering::Acquire);
        drop(runtime.block_on(ended.wait_for(is_over)).unwrap());
        let hang = |_: &str| loop {
            thread::park();
        };
        assert_eq!(ask(hang).unwrap(), [IP]);
    }
}
