//! The async API over real sockets, against a stand-in worker that has a real store.

#[path = "../../client-core/tests/common/mod.rs"]
mod common;
mod typed;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use pollster::block_on;
use tidemark_client::{
    Client, Config, Error, ErrorKind, Options, Reactor, Reply, Security, Session, discover,
    seeds_in,
};
use tidemark_command::Command;
use tidemark_dpr::{ClientId, ClusterId, Recovery, Version, WallTime};
use tidemark_proto::{
    BadToken, Busy, Change, ClientToWorker, Date, EraId, Eras, Event, Feed, Frame, Frames, Link,
    Links, Made, Outcome, Phase, TokenKey, Trust, View, WorkerToClient,
};
use tidemark_runtime::Hub;
use tidemark_store::{Changes, Store};

/// Runs every shard in one version, which commits or rolls back when the test says so.
struct Worker {
    view: View,
    store: Store,
    open: Version,
    is_busy: bool,
    /// Whether it ignores requests.
    is_silent: bool,
    has_ignored_one: bool,
    /// Whether it gives no news either.
    is_gone: bool,
    /// Whether it has dropped every receipt.
    is_forgetful: bool,
    /// Who has greeted it, and on which link, oldest first.
    clients: Vec<(Link, ClientId)>,
    /// Whether only the first of them is told of changes.
    feeds_only_first: bool,
    subscribers: Vec<Link>,
    /// It becomes this cluster's worker as soon as it has fed one subscriber.
    next_cluster: Option<ClusterId>,
    /// One that begins only when a client asks whether its view is up to date.
    unannounced_era: Option<EraId>,
}

impl Worker {
    fn handle(&mut self, link: Link, frame: Frame, links: &mut Links) {
        match frame {
            Frame::Request(_) if self.is_silent => self.has_ignored_one = true,
            Frame::Request(request) => request.reply(links.out(link), |out| {
                if self.is_busy || request.worldline != self.view.frontier.worldline {
                    return Outcome::Busy(Busy::NotServing);
                }
                if self.is_forgetful {
                    return Outcome::Stale;
                }
                let (command, _) = Command::parse(request.commands).unwrap();
                self.store.execute(command, WallTime(1), &mut Changes::default(), out);
                Outcome::Ran(self.open)
            }),
            Frame::Message(message) => match message.decode().unwrap() {
                ClientToWorker::Hello { client, .. } => self.clients.push((link, client)),
                ClientToWorker::Subscribe => self.subscribers.push(link),
                ClientToWorker::Confirm(number) => {
                    let Some(era) = self.unannounced_era else { return };
                    self.view.eras.begin(era, &self.view.frontier);
                    self.view.revision.0 += 1;
                    links.send(link, &WorkerToClient::Feed(Feed::Whole(self.view.clone().into())));
                    links.send(link, &WorkerToClient::Confirmed(number));
                }
                _ => {}
            },
            Frame::Reply(_) => {}
        }
    }

    fn is_fed(&self, link: Link) -> bool {
        !self.feeds_only_first || self.clients.contains(&(link, self.clients[0].1))
    }
}

struct Cluster {
    address: SocketAddr,
    worker: Arc<Mutex<Worker>>,
}

impl Cluster {
    fn start(security: &Security) -> Cluster {
        let mut hub = Hub::new(None, security, Trust::Peer).unwrap();
        let address = hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
        let (mut view, store) = (common::view_of(&[address], 4), Store::new(1));
        // Nothing commits by itself here, so a slow test must not be held back for it.
        view.settings.max_loss = Duration::from_secs(3600);
        let worker = Worker {
            view,
            store,
            open: Version(1),
            is_busy: false,
            is_silent: false,
            has_ignored_one: false,
            is_gone: false,
            is_forgetful: false,
            clients: Vec::new(),
            feeds_only_first: false,
            subscribers: Vec::new(),
            next_cluster: None,
            unannounced_era: None,
        };
        let worker = Arc::new(Mutex::new(worker));
        let shared = Arc::downgrade(&worker);
        std::thread::spawn(move || {
            let (mut links, mut events) = (Links::default(), Vec::new());
            while let Some(worker) = shared.upgrade() {
                hub.flush(&mut links);
                hub.poll(&mut links, Some(Duration::from_millis(2)), &mut events).unwrap();
                let worker = &mut *worker.lock().unwrap();
                for event in events.drain(..) {
                    let Event::Received(link, bytes) = event else { continue };
                    Frames(&bytes)
                        .for_each(|frame| worker.handle(link, frame.unwrap(), &mut links));
                }
                if worker.is_gone {
                    continue;
                }
                worker.view.revision.0 += 1;
                let fed = worker.subscribers.iter().copied().filter(|&link| worker.is_fed(link));
                links
                    .broadcast(fed, &WorkerToClient::Feed(Feed::Whole(worker.view.clone().into())));
                links.broadcast(worker.subscribers.iter().copied(), &WorkerToClient::Confirmed(0));
                if let Some(next) = worker.next_cluster.filter(|_| !worker.subscribers.is_empty()) {
                    worker.view.cluster = next;
                }
            }
        });
        Cluster { address, worker }
    }

    fn with_client() -> (Cluster, Client) {
        let cluster = Cluster::start(&Security::default());
        let config = Config { threads: 2.try_into().unwrap(), ..Config::default() };
        let client = block_on(Client::connect_to_workers(vec![cluster.address], config)).unwrap();
        (cluster, client)
    }

    fn commit(&self) {
        let worker = &mut *self.worker.lock().unwrap();
        worker.view.frontier.cut = [worker.open; 4].into_iter().collect();
        worker.open = worker.open.next();
    }

    /// Tells of a rollback. The store keeps its data, which these tests do not look at again.
    fn roll_back(&self) {
        let view = &mut self.worker.lock().unwrap().view;
        let recovery = Recovery::new(view.frontier.cut.clone(), WallTime(1));
        view.apply(&Change::RolledBack(view.frontier.worldline, recovery.into()));
        view.frontier.fenced = view.frontier.worldline;
    }

    fn set_busy(&self, is_busy: bool) {
        self.worker.lock().unwrap().is_busy = is_busy;
    }
}

/// Polls a future once, as a timeout would have, and drops it.
fn abandon(future: impl Future + Send) {
    assert!(pin!(future).poll(&mut Context::from_waker(Waker::noop())).is_pending());
}

#[test]
fn a_commands_own_error_takes_a_number_and_a_bad_command_does_not() {
    let (_cluster, client) = Cluster::with_client();
    let mut session = client.session();
    block_on(async {
        assert_eq!(session.debit("gold", 1).await, Err(Error::Insufficient));
        session.set("gold", "many").await.unwrap();
        assert_eq!(session.llen("gold").await, Err(Error::WrongType));
        assert!(matches!(session.incrby("gold", 1).await, Err(Error::Command(_))));
        for bad in [&[&b"NOPE"[..]][..], &[b"GET"], &[b"DEL", b"a", b"b"], &[]] {
            assert!(matches!(session.execute(bad).await, Err(Error::Invalid(_))));
        }
    });
    assert_eq!(session.issued(), 4);
}

#[test]
fn a_rollback_names_the_lost_commands_until_it_is_acknowledged() {
    let (cluster, client) = Cluster::with_client();
    let mut session = client.session();
    block_on(async {
        session.incrby("gold:{ann}", 5).await.unwrap();
        cluster.commit();
        session.incrby("gold:{bob}", 5).await.unwrap();
        session.zincrby("board", 5.0, "ann").await.unwrap();
        cluster.roll_back();
        let Err(Error::Rollback(rollback)) = session.wait_committed().await else { panic!() };
        assert_eq!(rollback.lost_numbers(), 2..=3);
        assert_eq!(rollback.lost[0].args(), [&b"incrby"[..], b"gold:{bob}", b"5"]);
        assert!(rollback.to_string().contains("#2 INCRBY gold:{bob}, #3 ZINCRBY board"));
        assert_eq!(session.get("x").await, Err(Error::Rollback(rollback.clone())));

        session.acknowledge(&rollback).await.unwrap();
        session.execute(&rollback.lost[0].args()).await.unwrap();
        cluster.commit();
        session.wait_committed().await.unwrap();
        assert_eq!((session.issued(), session.known_committed()), (2, 2));
    });
}

fn on_a_new_thread<T: Send>(future: impl Future<Output = T> + Send) -> T {
    std::thread::scope(|scope| scope.spawn(|| block_on(future)).join().unwrap())
}

#[test]
fn a_rollback_that_was_told_is_repeated_and_acknowledged_on_any_thread() {
    let (cluster, client) = Cluster::with_client();
    let (mut session, soon) = (client.session(), Duration::from_millis(20));
    block_on(session.incrby("gold", 1)).unwrap();
    // Threads take the two drivers in turn, and the second never hears of the rollback.
    cluster.worker.lock().unwrap().feeds_only_first = true;
    cluster.roll_back();
    let rollback = loop {
        if let Err(Error::Rollback(it)) = on_a_new_thread(session.within(soon).wait_committed()) {
            break it;
        }
    };
    for _ in 0..20 {
        let again = on_a_new_thread(session.within(soon).wait_committed());
        assert_eq!(again, Err(Error::Rollback(rollback.clone())));
    }
    assert_eq!(on_a_new_thread(session.acknowledge(&rollback)), Ok(()));
    cluster.worker.lock().unwrap().feeds_only_first = false;
    assert!(block_on(session.get("gold")).is_ok());
    assert_eq!((block_on(session.acknowledge(&rollback)), session.issued()), (Ok(()), 1));
}

#[test]
fn after_a_final_doubt_no_other_call_is_said_to_be_in_doubt() {
    let (cluster, client) = Cluster::with_client();
    let mut session = client.session();
    // The command goes unanswered when the shard changes hands, and its receipt is not found.
    cluster.worker.lock().unwrap().is_silent = true;
    let soon = Duration::from_millis(20);
    while block_on(session.within(soon).incrby("gold", 1)) != Err(Error::TimedOut) {}
    while !cluster.worker.lock().unwrap().has_ignored_one {
        std::thread::sleep(soon);
    }
    {
        let worker = &mut *cluster.worker.lock().unwrap();
        (worker.is_silent, worker.is_forgetful) = (false, true);
        worker.view.layout.shards.iter_mut().for_each(|placement| placement.epoch.0 += 1);
    }
    block_on(async {
        assert_eq!(session.resolve().await, Some(Err(Error::InDoubt)));
        assert_eq!(session.debit("gold", 1).await.unwrap_err().kind(), ErrorKind::Ended);
        assert_eq!(session.wait_committed().await.unwrap_err().kind(), ErrorKind::Ended);
        assert_eq!(session.token().await.unwrap_err().kind(), ErrorKind::Ended);
        assert_eq!(session.resolve().await.unwrap().unwrap_err().kind(), ErrorKind::Ended);
    });
}

#[test]
fn a_dropped_command_goes_on_and_nothing_follows_it_until_it_is_resolved() {
    let (cluster, client) = Cluster::with_client();
    let mut session = client.session();
    cluster.set_busy(true);
    abandon(session.debit("gold:{ann}", 5));
    abandon(session.resolve());
    cluster.set_busy(false);
    block_on(async {
        assert_eq!(session.incrby("gold:{bob}", 5).await, Err(Error::Unresolved));
        assert_eq!(session.wait_committed().await, Err(Error::Unresolved));
        assert_eq!(session.token().await, Err(Error::Unresolved));
        assert_eq!(session.resolve().await, Some(Err(Error::Insufficient)));
        assert_eq!((session.resolve().await, session.issued()), (None, 1));
        assert_eq!(session.get("gold:{bob}").await, Ok(None));
    });
}

#[test]
fn a_call_that_times_out_says_whether_its_command_may_have_run() {
    let (cluster, client) = Cluster::with_client();
    let (mut session, soon) = (client.session(), Duration::from_millis(300));
    block_on(session.incrby("gold", 1)).unwrap();
    assert_eq!(block_on(session.within(soon).wait_committed()), Err(Error::Unavailable));

    // The worker reads nothing while its lock is held, so the command is sent and not answered.
    let stalled = cluster.worker.lock().unwrap();
    assert_eq!(block_on(session.within(soon).incrby("gold", 1)), Err(Error::TimedOut));
    assert_eq!(block_on(session.incrby("gold", 1)), Err(Error::Unresolved));
    drop(stalled);
    assert_eq!(block_on(session.resolve()), Some(Ok(Reply::Int(2))));

    // A shard that is out of service is sent nothing.
    let set_phase = |phase| {
        let shards = &mut cluster.worker.lock().unwrap().view.layout.shards;
        shards.iter_mut().for_each(|placement| placement.phase = phase);
    };
    set_phase(Phase::Loading(Default::default()));
    cluster.commit();
    block_on(session.wait_committed()).unwrap();
    assert_eq!(block_on(session.within(soon).incrby("gold", 1)), Err(Error::Unavailable));
    set_phase(Phase::Serving);
    assert_eq!((block_on(session.incrby("gold", 1)), session.issued()), (Ok(3), 3));
}

#[test]
fn a_future_that_is_never_polled_again_holds_up_neither_its_command_nor_other_sessions() {
    let (_cluster, client) = Cluster::with_client();
    let (mut idle, mut other) = (client.session(), client.session());
    // The client is first left to fall asleep.
    std::thread::sleep(Duration::from_millis(100));
    let mut forgotten = pin!(idle.incrby("gold", 5));
    assert!(forgotten.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    while block_on(other.get("gold")).unwrap().is_none() {}
    assert_eq!(block_on(forgotten), Ok(5));
}

#[test]
fn a_future_may_move_on_from_a_task_that_only_its_waker_keeps_alive() {
    struct Task {
        _session: Session,
    }
    impl Wake for Task {
        fn wake(self: Arc<Self>) {}
    }
    let (cluster, client) = Cluster::with_client();
    cluster.set_busy(true);
    let (done, is_done) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let (mut left_behind, mut session) = (client.session(), client.session());
        abandon(left_behind.incrby("gold", 1));
        let task = Waker::from(Arc::new(Task { _session: left_behind }));
        let mut call = pin!(session.incrby("gold", 1));
        assert!(call.as_mut().poll(&mut Context::from_waker(&task)).is_pending());
        drop(task);
        // This drops the task, whose session then abandons its own call.
        done.send(call.poll(&mut Context::from_waker(Waker::noop())).is_pending())
    });
    assert_eq!(is_done.recv_timeout(Duration::from_secs(20)), Ok(true), "it has deadlocked");
}

#[test]
fn a_task_that_runs_as_it_is_woken_may_use_the_client() {
    struct Inline(Client, std::sync::mpsc::Sender<()>);
    impl Wake for Inline {
        fn wake(self: Arc<Self>) {
            block_on(self.0.session().token()).unwrap();
            let _ = self.1.send(());
        }
    }
    let cluster = Cluster::start(&Security::default());
    let client = Client::connect_to_workers(vec![cluster.address], Config::default());
    let client = block_on(client).unwrap();
    let (mut session, (woke, wakes)) = (client.session(), std::sync::mpsc::channel());
    let task = Waker::from(Arc::new(Inline(client, woke)));
    let mut call = pin!(session.incrby("gold", 1));
    assert!(call.as_mut().poll(&mut Context::from_waker(&task)).is_pending());
    // It is woken once to lead, and once for its result.
    for _ in 0..2 {
        assert_eq!(wakes.recv_timeout(Duration::from_secs(20)), Ok(()), "it has deadlocked");
    }
}

#[test]
fn sessions_that_move_between_threads_and_are_cancelled_at_random_get_their_own_answers() {
    let cluster = Cluster::start(&Security::default());
    let config = Config { threads: 4.try_into().unwrap(), ..Config::default() };
    let client = block_on(Client::connect_to_workers(vec![cluster.address], config)).unwrap();
    let play = |player: u32| {
        let mut session = client.session();
        tokio::spawn(async move {
            for count in 1..=200 {
                let mut call = Box::pin(session.incrby(format!("gold:{player}"), 1));
                let mut polls_left = rand::random_range(1..8);
                let outcome = std::future::poll_fn(|context| match call.as_mut().poll(context) {
                    Poll::Pending if polls_left == 1 => Poll::Ready(None),
                    outcome => {
                        polls_left -= 1;
                        outcome.map(Some)
                    }
                });
                let outcome = outcome.await;
                drop(call);
                match outcome {
                    Some(total) => assert_eq!(total, Ok(count)),
                    None => assert_eq!(session.resolve().await, Some(Ok(Reply::Int(count)))),
                }
            }
        })
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(8).build().unwrap();
    runtime.block_on(async {
        for player in (0..100).map(play).collect::<Vec<_>>() {
            player.await.unwrap();
        }
    });
}

#[test]
fn a_dropped_wait_leaves_the_session_free() {
    let (cluster, client) = Cluster::with_client();
    let mut session = client.session();
    block_on(session.incrby("gold", 1)).unwrap();
    abandon(session.wait_committed());
    cluster.commit();
    assert_eq!((block_on(session.incrby("gold", 1)), session.issued()), (Ok(2), 2));
}

#[test]
fn an_exported_session_lives_on_only_in_its_token() {
    let (cluster, client) = Cluster::with_client();
    let mut session = client.session();
    block_on(async {
        session.incrby("gold", 1).await.unwrap();
        let token = session.token().await.unwrap();
        assert_eq!(session.get("gold").await, Err(Error::Exported));
        assert_eq!(client.resume(&token[1..]).await.unwrap_err(), BadToken::Invalid.into());

        cluster.roll_back();
        let mut migration_target = client.resume(&token).await.unwrap();
        let Err(Error::Rollback(rollback)) = migration_target.wait_committed().await else {
            panic!()
        };
        assert_eq!(rollback.lost_numbers(), 1..=1);
    });
}

#[test]
fn no_driver_of_a_client_joins_another_cluster_than_the_first_did() {
    let cluster = Cluster::start(&Security::default());
    cluster.worker.lock().unwrap().next_cluster = Some(ClusterId(8));
    let (threads, connect_timeout) = (2.try_into().unwrap(), Duration::from_secs(2));
    let config = Config { threads, connect_timeout, ..Config::default() };
    assert!(block_on(Client::connect_to_workers(vec![cluster.address], config)).is_err());
}

/// A gateway that expects one exchange after another.
fn gateway(exchanges: Vec<(&'static str, String)>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        for (expected, answer) in exchanges {
            let mut asked = vec![0; expected.len()];
            socket.read_exact(&mut asked).unwrap();
            assert_eq!(asked, expected.as_bytes());
            socket.write_all(answer.as_bytes()).unwrap();
        }
    });
    address
}

const SEEDS: &str = "*2\r\n$8\r\nTIDEMARK\r\n$5\r\nSEEDS\r\n";

#[test]
fn a_client_finds_the_workers_through_a_gateway_with_one_password_for_both() {
    let security = Security { password: Some("pw".into()), ..Security::default() };
    let cluster = Cluster::start(&security);
    let seed = cluster.address.to_string();
    let ticket = tidemark_proto::seeds_ticket("pw");
    let question = format!("*3\r\n$8\r\nTIDEMARK\r\n$5\r\nSEEDS\r\n$64\r\n{ticket}\r\n");
    let address = gateway(vec![(question.leak(), format!("*1\r\n${}\r\n{seed}\r\n", seed.len()))]);
    let client = block_on(Client::connect_with(&address, Config { security, ..Config::default() }));
    assert_eq!(block_on(client.unwrap().session().get("k")), Ok(None));
}

/// A gateway that always names the worker that it was last given.
fn moving_gateway(worker: SocketAddr) -> (String, Arc<Mutex<SocketAddr>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, worker) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(worker)));
    let named = worker.clone();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let _ = socket.read_exact(&mut [0; SEEDS.len()]);
            let seed = named.lock().unwrap().to_string();
            let _ = write!(socket, "*1\r\n${}\r\n{seed}\r\n", seed.len());
        }
    });
    (address.to_string(), worker)
}

/// A session that has written once, and whose gateway then leads to a new worker with this view.
fn after_a_move(change: impl FnOnce(&mut View)) -> (Cluster, Cluster, Client, Session) {
    let [old, new] = [(); 2].map(|()| Cluster::start(&Security::default()));
    let (gateway, named) = moving_gateway(old.address);
    let config = Config { timeout: Some(Duration::from_secs(30)), ..Config::default() };
    let client = block_on(Client::connect_with(&gateway, config)).unwrap();
    let mut session = client.session();
    block_on(session.incrby("gold", 1)).unwrap();
    {
        let (old, new) = (&mut old.worker.lock().unwrap(), &mut new.worker.lock().unwrap());
        (old.is_silent, old.is_gone) = (true, true);
        new.view.revision.0 += old.view.revision.0;
        change(&mut new.view);
    }
    new.commit();
    *named.lock().unwrap() = new.address;
    (old, new, client, session)
}

#[test]
fn a_client_asks_its_gateway_again_when_the_workers_have_moved() {
    let (_old, _new, _client, mut session) = after_a_move(|_| {});
    assert_eq!(block_on(session.wait_committed()), Ok(()));
    assert!(block_on(session.get("gold")).is_ok());
}

#[test]
fn a_client_says_so_when_its_gateway_leads_to_another_cluster_or_to_a_copy_of_its_own() {
    let changes: [fn(&mut View); 3] = [
        |view| view.cluster = ClusterId(8),
        |view| view.token_key = TokenKey([8; 32]),
        |view| view.eras = Eras::only(EraId(8)),
    ];
    for change in changes {
        let (_old, _new, client, mut session) = after_a_move(change);
        assert_eq!(block_on(session.wait_committed()), Err(Error::Replaced));
        assert_eq!(block_on(client.session().get("gold")), Err(Error::Replaced));
    }
}

#[test]
fn a_failure_to_connect_says_why() {
    let address = gateway(vec![(SEEDS, "-NOAUTH Authentication required.\r\n".into())]);
    assert!(discover(&address, &Security::default()).unwrap_err().to_string().contains("NOAUTH"));
    assert!(seeds_in("/no/such".as_ref()).unwrap_err().to_string().contains("/no/such/seeds"));

    let cluster = Cluster::start(&Security { password: Some("pw".into()), ..Security::default() });
    let config = Config { connect_timeout: Duration::from_secs(2), ..Config::default() };
    let refused = block_on(Client::connect_to_workers(vec![cluster.address], config));
    assert!(refused.err().unwrap().to_string().contains("refused our password"));
}

/// Runs `work` in a forked child, and returns what it gave.
fn in_a_child(work: impl FnOnce() -> String) -> String {
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: the C library's allocator is usable after `fork`, and the child ends with `_exit`.
    let child = unsafe { libc::fork() };
    if child == 0 {
        let output = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        let _ = writeln!(writer, "{}", output.as_deref().unwrap_or("it panicked"));
        // SAFETY: it ends the child without running the test harness any further.
        unsafe { libc::_exit(0) }
    }
    drop(writer);
    let mut output = String::new();
    std::io::BufRead::read_line(&mut std::io::BufReader::new(&mut reader), &mut output).unwrap();
    // SAFETY: the child is ours, and its status is not wanted.
    unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) };
    output.trim_end().into()
}

#[test]
fn the_children_of_a_fork_share_no_id_and_no_nonce() {
    let (cluster, client) = Cluster::with_client();
    let options = Options { seeds: vec![cluster.address], ..Options::default() };
    let new_session = || Reactor::<()>::new(&options).unwrap().core().new_session();
    let greeting = || {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let options = Options { seeds: vec![listener.local_addr().unwrap()], ..Options::default() };
        let mut reactor = Reactor::<()>::new(&options).unwrap();
        assert!(reactor.wait_for_view(Duration::from_millis(200)).is_err());
        drop(reactor);
        let mut sent = Vec::new();
        listener.accept().unwrap().0.read_to_end(&mut sent).unwrap();
        format!("{sent:?}")
    };
    let session_id = || {
        let client = Client::connect_to_workers(vec![cluster.address], Config::default());
        let token = block_on(block_on(client).unwrap().session().token()).unwrap();
        // A token begins with its format and the session's id.
        token[..22].to_owned()
    };
    // Any generator that this thread keeps now has a state for the children to copy.
    drop((client.session(), new_session()));
    let client_id = || format!("{:?}", new_session().id());
    for draw in [&client_id as &dyn Fn() -> String, &session_id, &greeting] {
        assert_ne!(in_a_child(draw), in_a_child(draw));
    }
}

#[test]
fn a_token_from_an_unknown_era_is_resumed_only_if_a_confirmed_view_has_that_era() {
    let original = Cluster::start(&Security::default());
    {
        let view = &mut original.worker.lock().unwrap().view;
        view.eras.begin(EraId(1), &view.frontier);
    }
    let client = Client::connect_to_workers(vec![original.address], Config::default());
    let token = block_on(block_on(client).unwrap().session().token()).unwrap();
    for (era, refusal) in [(1, None), (2, Some(BadToken::OtherHistory.into()))] {
        let (cluster, client) = Cluster::with_client();
        cluster.worker.lock().unwrap().unannounced_era = Some(EraId(era));
        assert_eq!(block_on(client.resume(&token)).err(), refusal);
    }
}

/// The token of a session that has committed one operation in era 1.
fn committed_token_of_first_era() -> String {
    let original = Cluster::start(&Security::default());
    {
        let view = &mut original.worker.lock().unwrap().view;
        view.eras.begin(EraId(1), &view.frontier);
    }
    let client = Client::connect_to_workers(vec![original.address], Config::default());
    let mut session = block_on(client).unwrap().session();
    block_on(session.incr("n")).unwrap();
    original.commit();
    block_on(session.wait_committed()).unwrap();
    block_on(session.token()).unwrap()
}

#[test]
fn a_token_counts_nothing_as_committed_until_it_is_judged_good() {
    let token = committed_token_of_first_era();
    let foreign = Error::from(BadToken::OtherHistory);
    for (era, verdict, committed) in [(1, Ok(()), 1), (2, Err(foreign), 0)] {
        let (cluster, client) = Cluster::with_client();
        let [mut session, mut exported] = [(); 2].map(|()| client.resume_at_once(&token).unwrap());
        block_on(exported.token()).unwrap();
        assert_eq!((session.known_committed(), exported.known_committed()), (0, 0));

        cluster.commit();
        cluster.worker.lock().unwrap().unannounced_era = Some(EraId(era));
        assert_eq!(block_on(session.wait_committed()), verdict);
        assert_eq!((session.issued(), session.known_committed()), (1, committed));
    }
}

#[test]
fn a_token_is_judged_by_its_age_when_it_was_resumed() {
    let pause = Duration::from_millis(100);
    for was_expired in [false, true] {
        let token = committed_token_of_first_era();
        let (cluster, client) = Cluster::with_client();
        let mut session = client.resume_at_once(&token).unwrap();
        std::thread::sleep(pause);

        cluster.commit();
        {
            let worker = &mut *cluster.worker.lock().unwrap();
            let past = if was_expired { Duration::from_secs(3600) } else { pause };
            worker.view.uptime.horizon = date_of(&token, &worker.view) + past;
            worker.unannounced_era = Some(EraId(1));
        }
        let refusal = was_expired.then_some(Error::from(BadToken::Expired));
        assert_eq!(block_on(session.wait_committed()).err(), refusal);
    }
}

#[test]
fn a_token_that_is_resumed_at_once_runs_nothing_until_a_confirmed_view_has_judged_it() {
    let original = Cluster::start(&Security::default());
    {
        let view = &mut original.worker.lock().unwrap().view;
        view.eras.begin(EraId(1), &view.frontier);
    }
    let client = Client::connect_to_workers(vec![original.address], Config::default());
    let token = block_on(block_on(client).unwrap().session().token()).unwrap();
    let foreign = Error::from(BadToken::OtherHistory);
    for (era, first, second) in [(1, Ok(1), Ok(2)), (2, Err(foreign.clone()), Err(foreign))] {
        // Its worker confirms nothing yet.
        let (cluster, client) = Cluster::with_client();
        assert_eq!(block_on(client.resume_at_once(&token).unwrap().token()).unwrap(), token);
        let (mut session, brief) =
            (client.resume_at_once(&token).unwrap(), Duration::from_millis(20));
        assert_eq!(block_on(session.within(brief).wait_committed()), Err(Error::Unavailable));
        assert_eq!(
            block_on(async { session.within(brief).incr("n").await }),
            Err(Error::Unavailable)
        );
        abandon(session.incr("n").into_future());

        cluster.worker.lock().unwrap().unannounced_era = Some(EraId(era));
        block_on(async {
            assert_eq!((session.incr("n").await, session.incr("n").await), (first, second));
            assert_eq!(client.session().incr("n").await, Ok(if era == 1 { 3 } else { 1 }));
        });
    }
}

/// Starts the cluster from the view that it began with, and commits as far as the lost history did.
fn start_from_snapshot(cluster: &Cluster) {
    let worker = &mut *cluster.worker.lock().unwrap();
    worker.view.frontier = tidemark_dpr::Frontier::new(4);
    worker.view.eras.begin(EraId(1), &worker.view.frontier);
    let recovery = Recovery::new(worker.view.frontier.cut.clone(), WallTime(1));
    worker.view.apply(&Change::RolledBack(worker.view.frontier.worldline, recovery.into()));
    worker.view.frontier.fenced = worker.view.frontier.worldline;
    worker.view.frontier.cut = [worker.open; 4].into_iter().collect();
    (worker.feeds_only_first, worker.unannounced_era) = (false, Some(EraId(2)));
}

#[test]
fn a_session_that_was_resumed_by_a_lagging_view_does_not_go_on_in_a_snapshot() {
    let (original, ahead) = Cluster::with_client();
    let mut session = ahead.session();
    block_on(session.incrby("gold:{ann}", -30)).unwrap();
    original.commit();
    block_on(session.wait_committed()).unwrap();
    let token = block_on(session.token()).unwrap();

    let cluster = Cluster::start(&Security::default());
    let lagging = Client::connect_to_workers(vec![cluster.address], Config::default());
    let lagging = block_on(lagging).unwrap();
    let [mut credits, mut waits, mut hands_on] =
        [(); 3].map(|()| block_on(lagging.resume(&token)).unwrap());
    start_from_snapshot(&cluster);
    let mut newcomer = lagging.session();
    block_on(newcomer.incr("n")).unwrap();
    block_on(newcomer.wait_committed()).unwrap();

    let foreign = Some(Error::from(BadToken::OtherHistory));
    assert_eq!(block_on(credits.incrby("gold:{bob}", 30)).err(), foreign);
    assert_eq!(block_on(waits.wait_committed()).err(), foreign);
    let token = block_on(hands_on.token()).unwrap();
    assert_eq!(block_on(lagging.resume(&token)).err(), foreign);
    assert_eq!(block_on(newcomer.incr("gold:{bob}")), Ok(1));
}

#[test]
fn a_client_whose_drivers_disagree_about_a_snapshot_runs_no_credit_there_and_ends() {
    let (cluster, client) = Cluster::with_client();
    let (mut session, soon) = (client.session(), Duration::from_millis(20));
    block_on(session.incrby("gold:{ann}", -30)).unwrap();
    // Threads take the two drivers in turn, and the second never hears of the commit.
    cluster.worker.lock().unwrap().feeds_only_first = true;
    cluster.commit();
    while on_a_new_thread(session.within(soon).wait_committed()).is_err() {}
    start_from_snapshot(&cluster);

    let began = std::time::Instant::now();
    let mut credit = Err(Error::Unavailable);
    while credit == Err(Error::Unavailable) {
        assert!(began.elapsed() < Duration::from_secs(60), "the credit is never judged");
        credit = on_a_new_thread(session.within(10 * soon).incrby("gold:{bob}", 30).into_future());
    }
    assert!(credit.is_err());
    while on_a_new_thread(client.session().within(soon).wait_committed()) != Err(Error::Replaced) {
        assert!(began.elapsed() < Duration::from_secs(60), "the client has not ended");
        std::thread::sleep(soon);
    }
}

fn date_of(token: &str, view: &View) -> Date {
    let token =
        tidemark_proto::Token::decode(token.as_bytes(), &view.token_key, Default::default());
    let Made::At(date) = token.unwrap().made else { panic!("it has no date") };
    date
}

#[test]
fn a_token_is_resumed_until_the_horizon_has_passed_it() {
    let cluster = Cluster::start(&Security::default());
    let client = Client::connect_to_workers(vec![cluster.address], Config::default());
    let client = block_on(client).unwrap();
    cluster.worker.lock().unwrap().unannounced_era = Some(EraId(1));
    let token = block_on(client.session().token()).unwrap();
    for (past_ms, refusal) in [(0, None), (1, Some(BadToken::Expired.into()))] {
        {
            let view = &mut cluster.worker.lock().unwrap().view;
            view.uptime.horizon = date_of(&token, view) + Duration::from_millis(past_ms);
        }
        // The client has heard it by the time that it hears of a later commit.
        let mut session = client.session();
        block_on(session.incr("n")).unwrap();
        cluster.commit();
        block_on(session.wait_committed()).unwrap();
        assert_eq!(block_on(client.resume(&token)).err(), refusal);
    }
}

#[test]
fn a_client_whose_view_is_old_does_not_set_a_tokens_stamp_back() {
    let (original, ahead) = Cluster::with_client();
    let mut session = ahead.session();
    block_on(session.incr("n")).unwrap();
    original.commit();
    block_on(session.wait_committed()).unwrap();
    let given = block_on(session.token()).unwrap();

    let (_cluster, lagging) = Cluster::with_client();
    let next = block_on(block_on(lagging.resume(&given)).unwrap().token()).unwrap();
    let key = original.worker.lock().unwrap().view.token_key.clone();
    let [given, next] = [given, next].map(|text| {
        let now = tidemark_dpr::Now::default();
        tidemark_proto::Token::decode(text.as_bytes(), &key, now).unwrap().stamp
    });
    assert_eq!((given.version(), next), (Version(1), given));
}

#[test]
fn a_rollback_that_an_earlier_holder_was_told_of_is_not_denied_by_a_lagging_view() {
    let (ahead, client) = Cluster::with_client();
    let mut session = client.session();
    block_on(session.incr("n")).unwrap();
    ahead.roll_back();
    let Err(Error::Rollback(rollback)) = block_on(session.wait_committed()) else { panic!() };
    let token = block_on(session.token()).unwrap();

    // Its worker has not heard of the rollback, and confirms nothing yet.
    let (cluster, lagging) = Cluster::with_client();
    let mut session = block_on(lagging.resume(&token)).unwrap();
    let brief = Duration::from_millis(20);
    assert_eq!(block_on(session.within(brief).acknowledge(&rollback)), Err(Error::Unavailable));

    cluster.roll_back();
    cluster.worker.lock().unwrap().unannounced_era = Some(EraId(1));
    let mut other = rollback.clone();
    other.worldline = rollback.worldline.next();
    assert!(matches!(block_on(session.acknowledge(&other)), Err(Error::Invalid(_))));
    assert_eq!(session.issued(), 1);
    assert_eq!((block_on(session.acknowledge(&rollback)), session.issued()), (Ok(()), 0));
}

#[test]
fn a_token_is_written_by_the_driver_with_most_progress_whatever_its_revision() {
    let cluster = Cluster::start(&Security::default());
    cluster.worker.lock().unwrap().view.revision.0 = 1 << 40;
    let config = Config { threads: 2.try_into().unwrap(), ..Config::default() };
    let client = block_on(Client::connect_to_workers(vec![cluster.address], config)).unwrap();
    let mut session = client.session();
    block_on(session.incr("n")).unwrap();
    let key = {
        // Only the first driver hears of the snapshot, whose revisions are lower.
        let worker = &mut *cluster.worker.lock().unwrap();
        (worker.feeds_only_first, worker.view.revision.0) = (true, 1);
        worker.view.eras.begin(EraId(1), &worker.view.frontier);
        worker.view.token_key.clone()
    };
    cluster.commit();
    while on_a_new_thread(session.within(Duration::from_millis(20)).wait_committed()).is_err() {}

    let (text, now) = (block_on(client.session().token()).unwrap(), tidemark_dpr::Now::default());
    let token = tidemark_proto::Token::decode(text.as_bytes(), &key, now).unwrap();
    assert_eq!(token.basis.point.era, EraId(1));
}

#[test]
fn no_session_is_handed_over_with_a_stamp_that_is_older_than_any_receipt() {
    let cluster = Cluster::start(&Security::default());
    let view = {
        let view = &mut cluster.worker.lock().unwrap().view;
        view.settings.session_ttl = Duration::from_secs(1);
        view.clone()
    };
    let client = Client::connect_to_workers(vec![cluster.address], Config::default());
    let mut session = block_on(client).unwrap().session();
    block_on(session.incr("n")).unwrap();
    cluster.commit();
    block_on(session.wait_committed()).unwrap();
    cluster.worker.lock().unwrap().is_gone = true;
    cluster.commit();
    std::thread::sleep(view.settings.retention());

    assert_eq!(block_on(session.token()), Err(Error::Unavailable));

    {
        let worker = &mut *cluster.worker.lock().unwrap();
        (worker.is_gone, worker.unannounced_era) = (false, Some(EraId(1)));
    }
    let text = loop {
        match block_on(session.token()) {
            Err(Error::Unavailable) => std::thread::sleep(Duration::from_millis(10)),
            outcome => break outcome.unwrap(),
        }
    };
    let now = tidemark_dpr::Now::default();
    let token = tidemark_proto::Token::decode(text.as_bytes(), &view.token_key, now);
    let current = cluster.worker.lock().unwrap().view.frontier.stamp();
    assert_eq!(token.unwrap().stamp, current, "shards may refuse this stamp");
}

#[test]
fn a_session_stays_in_its_database_when_it_is_resumed() {
    let (_cluster, client) = Cluster::with_client();
    let mut session = client.session_in(3).unwrap();
    block_on(async {
        session.mset([("a", 1), ("b", 2)]).await.unwrap();
        let mut resumed = client.resume(&session.token().await.unwrap()).await.unwrap();
        assert_eq!(resumed.mget(["a", "b"]).to().await, Ok((1, 2)));
        assert_eq!(client.session().get("a").await, Ok(None));
    });
    assert!(client.session_in(16).is_err());
}

#[test]
fn a_transaction_in_any_database_refuses_a_command_that_spans_the_cluster() {
    let (_cluster, client) = Cluster::with_client();
    for database in [0, 3] {
        let mut session = client.session_in(database).unwrap();
        for command in [&[&b"FLUSHALL"[..]][..], &[b"FUNCTION", b"FLUSH"]] {
            let outcome = block_on(session.transaction(&[command, &[b"INCR", b"season"]]));
            assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
        }
    }
}

#[test]
fn equal_replies_give_tables_that_an_action_can_loop_over_again() {
    let (_cluster, client) = Cluster::with_client();
    let mut session = client.session();
    block_on(session.execute(("SADD", "guild", Vec::from_iter(0..50u32)))).unwrap();
    let mut members = || {
        let read = session.execute(("SMEMBERS", "guild")).to::<std::collections::HashSet<u32>>();
        Vec::from_iter(block_on(read).unwrap())
    };
    assert_eq!(members(), members());
}
