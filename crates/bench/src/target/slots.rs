//! Which server has each slot, as the servers themselves say.
//!
//! A thread of its own does the asking, so a silent server holds up no thread that sends load.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidemark_command::{Reply, SLOTS};

use super::resp::Blocking;

/// A server that takes longer to list the slots is passed over.
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
const ASK_PAUSE: Duration = Duration::from_millis(20);

/// A slot that no run holds has no server just now.
pub type Runs = Vec<(RangeInclusive<u16>, SocketAddr)>;

#[derive(Clone)]
pub struct Directory {
    pub password: Option<String>,
    newest: Arc<Mutex<Arc<Runs>>>,
    refresh: Option<SyncSender<()>>,
}

impl Directory {
    /// A gateway, which takes every slot.
    pub fn of_one(address: SocketAddr, password: Option<String>) -> Directory {
        let newest = Arc::new(Mutex::new(Arc::new(vec![(0..=SLOTS as u16 - 1, address)])));
        Directory { password, newest, refresh: None }
    }

    /// The cluster of whichever of `seeds` answers first.
    pub fn of_cluster(seeds: Vec<SocketAddr>, password: Option<String>) -> Result<Directory> {
        let ask = |&seed| list_slots(Blocking::dial(seed, password.as_deref())?, seed.ip());
        let mut answer = ask(seeds.first().context("no such address")?);
        for seed in &seeds[1..] {
            answer = answer.or_else(|_| ask(seed));
        }
        let newest = Arc::new(Mutex::new(Arc::new(answer?)));
        let (refresh, wanted) = sync_channel(1);
        let asker = Directory { password, newest, refresh: None };
        let directory = Directory { refresh: Some(refresh), ..asker.clone() };
        let thread = std::thread::Builder::new().name("slots".into());
        thread.spawn(move || asker.keep_asking(seeds, &wanted))?;
        Ok(directory)
    }

    /// What each connection says first. Redis refuses the second, and redirects unasked.
    pub fn greeting(&self) -> Vec<[&[u8]; 2]> {
        let login = self.password.iter().map(|password| [b"AUTH", password.as_bytes()]);
        login.chain(self.refresh.iter().map(|_| [&b"TIDEMARK"[..], b"REDIRECT"])).collect()
    }

    pub fn runs(&self) -> Arc<Runs> {
        self.newest.lock().expect("no holder panics").clone()
    }

    /// Each server once, in the order of their slots.
    pub fn servers(&self) -> Vec<SocketAddr> {
        let mut servers = Vec::new();
        for &(_, server) in self.runs().iter() {
            servers.extend((!servers.contains(&server)).then_some(server));
        }
        servers
    }

    /// Has the slots listed again soon.
    pub fn refresh(&self) {
        if let Some(refresh) = &self.refresh {
            let _ = refresh.try_send(());
        }
    }

    /// Asks the servers in turn, since one that is cut off may go on giving an old list.
    fn keep_asking(&self, seeds: Vec<SocketAddr>, wanted: &Receiver<()>) {
        for (turn, ()) in wanted.iter().enumerate() {
            let known = [self.servers(), seeds.clone()].concat();
            let server = known[turn % known.len()];
            let connection = Blocking::dial_within(server, self.password.as_deref(), ASK_TIMEOUT);
            if let Ok(runs) = connection.and_then(|it| list_slots(it, server.ip())) {
                *self.newest.lock().expect("no holder panics") = Arc::new(runs);
            }
            std::thread::sleep(ASK_PAUSE);
        }
    }
}

fn list_slots(mut server: Blocking, asked: IpAddr) -> Result<Runs> {
    let [Reply::Array(runs)] = &server.ask_many(&[b"CLUSTER", b"SLOTS"], 1)?[..] else {
        bail!("CLUSTER SLOTS gave no list");
    };
    let runs = runs.iter().map(|run| read_run(run, asked)).collect::<Option<Runs>>();
    let mut runs = runs.context("CLUSTER SLOTS is malformed")?;
    runs.sort_by_key(|(slots, _)| *slots.start());
    Ok(runs)
}

fn read_run(run: &Reply, asked: IpAddr) -> Option<(RangeInclusive<u16>, SocketAddr)> {
    use Reply::{Array, Bulk, Int};
    let Array(fields) = run else { return None };
    let [Int(first), Int(last), Array(master), ..] = &fields[..] else { return None };
    let [Bulk(host), Int(port), ..] = &master[..] else { return None };
    let server = address(str::from_utf8(host).ok()?, u16::try_from(*port).ok()?, asked)?;
    let is_sane = 0 <= *first && first <= last && *last < SLOTS as i64;
    is_sane.then_some((*first as u16..=*last as u16, server))
}

/// Where an error such as `MOVED 3999 127.0.0.1:6381`, or an `ASK`, points.
pub fn redirection(error: &str, asked: IpAddr) -> Option<SocketAddr> {
    let (_, place) =
        error.strip_prefix("MOVED ").or(error.strip_prefix("ASK "))?.split_once(' ')?;
    let (host, port) = place.rsplit_once(':')?;
    address(host, port.parse().ok()?, asked)
}

/// A node that has met no other does not know its own host, and leaves it out.
fn address(host: &str, port: u16, asked: IpAddr) -> Option<SocketAddr> {
    let host = host.trim_matches(['[', ']']);
    Some(SocketAddr::new(if host.is_empty() { asked } else { host.parse().ok()? }, port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_redirection_may_name_any_kind_of_address_or_none() {
        let moved = |error| redirection(error, [127, 0, 0, 9].into()).map(|it| it.to_string());
        assert_eq!(moved("MOVED 7 127.0.0.2:6381").unwrap(), "127.0.0.2:6381");
        assert_eq!(moved("MOVED 7 ::1:6381").unwrap(), "[::1]:6381");
        assert_eq!(moved("ASK 7 :6381").unwrap(), "127.0.0.9:6381");
        assert_eq!(moved("TRYAGAIN 7 127.0.0.2:6381"), None);
    }
}
