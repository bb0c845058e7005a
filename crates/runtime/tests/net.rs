//! Two hubs on loopback, turned by one thread.

use std::cell::Cell;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};
use tidemark_dpr::long_turn;
use tidemark_proto::{Class, Event, Link, Links, MAX_REQUEST_BYTES, Trust, whole_frames};
use tidemark_runtime::{Hub, Security, Stream, Tls, TlsFiles};

struct End {
    hub: Hub,
    links: Links,
    accepted: Vec<(Link, Trust)>,
    closed: Vec<Link>,
    received: Vec<u8>,
}

impl End {
    fn new(security: &Security, connect_as: Trust) -> End {
        let hub = Hub::new(Some([127, 0, 0, 9].into()), security, connect_as).unwrap();
        End { hub, links: Links::default(), accepted: vec![], closed: vec![], received: vec![] }
    }

    fn turn(&mut self) {
        let mut events = Vec::new();
        self.hub.flush(&mut self.links);
        self.hub.poll(&mut self.links, Some(Duration::from_micros(100)), &mut events).unwrap();
        for event in events {
            match event {
                Event::Accepted(link, trust) => self.accepted.push((link, trust)),
                Event::Closed(link) => self.closed.push(link),
                Event::Received(_, bytes) => {
                    assert_eq!(whole_frames(&bytes, usize::MAX).unwrap(), bytes.len());
                    self.received.extend_from_slice(&bytes);
                }
            }
        }
    }

    fn until(&mut self, is_done: impl Fn(&End) -> bool) {
        let give_up = Instant::now() + Duration::from_secs(60);
        while !is_done(self) {
            assert!(Instant::now() < give_up, "it never happened");
            self.turn();
        }
    }
}

struct Pair {
    server: End,
    client: End,
    address: SocketAddr,
    link: Link,
}

impl Pair {
    fn new(server: &Security, client: &Security, connect_as: Trust) -> Pair {
        let (mut server, mut client) =
            (End::new(server, Trust::Peer), End::new(client, connect_as));
        let address = server.hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
        let link = client.links.connect(address);
        Pair { server, client, address, link }
    }

    fn open() -> Pair {
        let mut pair = Pair::new(&Security::default(), &Security::default(), Trust::Client);
        pair.outcome().unwrap();
        pair
    }

    fn until(&mut self, is_done: impl Fn(&End, &End) -> bool) {
        let give_up = Instant::now() + Duration::from_secs(60);
        while !is_done(&self.server, &self.client) {
            assert!(Instant::now() < give_up, "it never happened");
            self.server.turn();
            self.client.turn();
        }
    }

    /// The trust under which a frame got through, or why the client's link failed.
    fn outcome(&mut self) -> Result<Trust, String> {
        self.client.links.out(self.link).extend(frame(3));
        self.until(|server, client| !server.received.is_empty() || !client.closed.is_empty());
        if std::mem::take(&mut self.server.received).is_empty() {
            return Err(self.client.hub.last_failure().unwrap().to_owned());
        }
        Ok(self.server.accepted[0].1)
    }
}

fn frame(size: usize) -> Vec<u8> {
    (size as u32).to_le_bytes().into_iter().chain((0..size).map(|at| (at % 251) as u8)).collect()
}

fn secrets(peer_secret: Option<&str>, password: Option<&str>) -> Security {
    Security {
        peer_secret: peer_secret.map(Into::into),
        password: password.map(Into::into),
        tls: None,
    }
}

fn tls_in(dir: &Path, name: &str) -> Security {
    let made = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    let (cert, key) = (dir.join("cert.pem"), dir.join("key.pem"));
    std::fs::write(&cert, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    Security { tls: Some(TlsFiles { ca: cert.clone(), cert, key }), ..Security::default() }
}

fn exchange_frames_of_every_size(mut pair: Pair) {
    let sizes = (0..3000).chain([20_000, 1, 200_000, 12 << 20, 5, 131_068, 0]);
    let sent: Vec<u8> = sizes.flat_map(frame).collect();
    pair.client.links.out(pair.link).extend_from_slice(&sent);
    pair.until(|server, _| !server.accepted.is_empty());
    pair.server.links.out(pair.server.accepted[0].0).extend_from_slice(&sent);
    pair.until(|server, client| server.received.len().min(client.received.len()) >= sent.len());
    assert!(pair.server.received == sent && pair.client.received == sent);
}

#[test]
fn frames_of_every_size_arrive_whole_and_in_order_both_ways_at_once() {
    let open = Security::default();
    exchange_frames_of_every_size(Pair::new(&open, &open, Trust::Client));
}

#[test]
fn tls_carries_the_same_frames_for_a_client_that_has_only_the_ca() {
    let dir = tempfile::tempdir().unwrap();
    let server = tls_in(dir.path(), "tidemark");
    let tls = Some(TlsFiles::trusting(dir.path().join("cert.pem")));
    let client = Security { tls, ..Security::default() };
    exchange_frames_of_every_size(Pair::new(&server, &client, Trust::Client));
}

#[test]
fn tls_refuses_another_ca_another_name_and_an_end_without_it() {
    let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let [ours, theirs] = [0, 1].map(|at| tls_in(dirs[at].path(), "tidemark"));
    let (misnamed, plain) = (tls_in(dirs[2].path(), "other"), Security::default());
    for (server, client) in
        [(&ours, &theirs), (&misnamed, &misnamed), (&ours, &plain), (&plain, &ours)]
    {
        let why = Pair::new(server, client, Trust::Client).outcome().unwrap_err();
        assert!(why.contains("TLS"), "{why}");
    }
}

#[test]
fn a_link_gets_only_the_trust_that_its_secret_proves() {
    use Trust::{Client, Peer};
    let (peer, password) = (Some("peer"), Some("password"));
    let cases = [
        ((None, None), (None, None), Peer, Ok(Peer)),
        ((peer, password), (peer, None), Peer, Ok(Peer)),
        ((peer, password), (peer, None), Client, Ok(Client)),
        ((peer, password), (None, password), Client, Ok(Client)),
        ((peer, None), (None, None), Client, Ok(Client)),
        ((None, password), (None, password), Peer, Ok(Peer)),
        ((peer, password), (None, password), Peer, Err("refused our peer secret")),
        ((peer, password), (None, Some("guess")), Client, Err("refused our password")),
        ((peer, password), (None, None), Client, Err("refused our password")),
        ((peer, None), (None, None), Peer, Err("refused our peer secret")),
        ((None, password), (None, None), Peer, Err("refused our peer secret")),
        ((None, None), (peer, None), Peer, Err("does not know the peer secret")),
    ];
    for case @ (server, client, connect_as, expected) in cases {
        let (server, client) = (secrets(server.0, server.1), secrets(client.0, client.1));
        match (Pair::new(&server, &client, connect_as).outcome(), expected) {
            (Ok(trust), Ok(expected)) if trust == expected => {}
            (Err(why), Err(expected)) if why.contains(expected) => {}
            (outcome, _) => panic!("{case:?} gave {outcome:?}"),
        }
    }
}

#[test]
fn secrets_are_never_printed() {
    assert!(!format!("{:?}", secrets(Some("hunter2"), Some("hunter3"))).contains("hunter"));
}

#[test]
fn a_stranger_is_hung_up_on_and_never_seen_by_the_state_machine() {
    let mut pair = Pair::open();
    let mut stranger = TcpStream::connect(pair.address).unwrap();
    stranger.write_all(b"PING\r\n").unwrap();
    pair.server.until(|server| server.hub.last_failure().is_some());
    assert!(pair.server.hub.last_failure().unwrap().contains("native protocol"));
    stranger.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!((pair.server.accepted.len(), pair.server.closed.len()), (1, 0));
}

#[test]
fn a_caller_that_gave_up_while_it_waited_to_be_accepted_is_not_even_read() {
    let mut pair = Pair::open();
    let mut caller = TcpStream::connect(pair.address).unwrap();
    caller.write_all(b"PING\r\n").unwrap();
    caller.shutdown(Shutdown::Write).unwrap();
    pair.server.until(|server| server.hub.last_failure().is_some());
    assert!(pair.server.hub.last_failure().unwrap().contains("gave up"));
}

fn allow_many_files() {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let raised = rustix::process::Rlimit { current: files.maximum, ..files };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, raised).unwrap();
}

#[test]
fn callers_that_never_log_in_make_way_for_one_that_does() {
    let mut server = End::new(&Security::default(), Trust::Peer);
    let address = server.hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
    allow_many_files();
    // They wait in the kernel's queue. Every other one says a little.
    let stranger = |number: usize| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(&b"TIDE"[..number % 2]).unwrap();
        socket
    };
    let _strangers: Vec<_> = (0..3500).map(stranger).collect();
    // Turns are counted, and not time, which a busy machine would run out of.
    let last = TcpStream::connect(address).unwrap();
    last.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    (0..100).for_each(|_| server.turn());
    let greeted =
        last.peek(&mut [0]).expect("the caller behind them is still in the kernel's queue");
    assert_eq!(greeted, 1, "the caller behind them was closed before it was greeted");
    let mut client = End::new(&Security::default(), Trust::Client);
    let link = client.links.connect(address);
    let mut pair = Pair { server, client, address, link };
    pair.outcome().unwrap();
}

#[test]
fn a_link_comes_from_the_source_address_and_closes_if_nobody_answers() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = End::new(&Security::default(), Trust::Client);
    let link = client.links.connect(silent.local_addr().unwrap());
    client.until(|client| client.closed == [link]);
    assert_eq!(silent.accept().unwrap().1.ip().to_string(), "127.0.0.9");
}

#[test]
fn the_last_frames_before_a_hang_up_arrive_and_then_the_close() {
    let mut pair = Pair::open();
    pair.client.links.out(pair.link).extend(frame(10));
    pair.client.hub.flush(&mut pair.client.links);
    pair.client.links.close(pair.link);
    pair.client.turn();
    pair.server.until(|server| !server.closed.is_empty());
    assert_eq!(pair.server.received, frame(10));
    assert!(pair.client.closed.is_empty(), "it closed the link itself");
}

#[test]
fn the_last_frames_before_a_reset_arrive_although_an_answer_could_not_be_written() {
    let Pair { mut server, mut client, link, .. } = Pair::open();
    client.links.out(link).extend(frame(1000));
    client.hub.flush(&mut client.links);
    drop(client);
    // The first write draws the reset.
    for _ in 0..3 {
        server.links.out(server.accepted[0].0).extend(frame(1));
        server.hub.flush(&mut server.links);
    }
    server.until(|server| !server.closed.is_empty());
    assert_eq!(server.received, frame(1000));
}

#[test]
fn an_index_is_not_reused_while_its_close_is_being_handled() {
    let Pair { server, mut client, address, link } = Pair::open();
    drop(server);
    client.until(|client| client.closed == [link]);
    assert!(!client.links.is_open(link));
    assert_ne!(client.links.connect(address).index(), link.index());
    client.hub.flush(&mut client.links);
    assert_eq!(client.links.connect(address).index(), link.index());
}

#[test]
fn a_client_that_announces_an_oversized_frame_is_cut_off() {
    let mut pair = Pair::open();
    pair.client.links.out(pair.link).extend((2 * MAX_REQUEST_BYTES as u32).to_le_bytes());
    pair.until(|server, client| !server.closed.is_empty() && !client.closed.is_empty());
}

#[test]
fn a_client_that_does_not_read_its_replies_is_not_read_until_it_does() {
    let mut pair = Pair::open();
    pair.server.links.out(pair.server.accepted[0].0).extend(frame(64 << 20));
    pair.server.turn();
    pair.client.links.out(pair.link).extend(frame(1));
    pair.client.hub.flush(&mut pair.client.links);
    (0..5).for_each(|_| pair.server.turn());
    assert!(pair.server.received.is_empty());
    pair.until(|server, _| server.received == frame(1));
}

#[test]
fn a_waker_ends_a_poll_that_has_no_timeout() {
    let mut end = End::new(&Security::default(), Trust::Client);
    let waker = end.hub.waker();
    std::thread::spawn(move || waker.wake().unwrap());
    end.hub.poll(&mut end.links, None, &mut Vec::new()).unwrap();
    assert!(end.hub.foreign().is_empty());
}

#[test]
fn a_reset_at_the_last_step_of_a_handshake_leaves_no_timer_behind() {
    let mut server = End::new(&Security::default(), Trust::Peer);
    let address = server.hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let (mut dialler, mut greeting) = (TcpStream::connect(address).unwrap(), [0; 44]);
    dialler.set_nonblocking(true).unwrap();
    server.until(|_| dialler.peek(&mut [0; 44]).is_ok_and(|count| count == greeting.len()));
    dialler.peek(&mut greeting).unwrap();
    // Its own greeting with another nonce, and a proof, which an open door does not check.
    greeting[43] ^= 1;
    dialler.write_all(&[&greeting[..], &[0; 32]].concat()).unwrap();
    // Closing with bytes unread sends a reset, so the server's verdict cannot be written.
    drop(dialler);
    let past_the_timer = Instant::now() + Duration::from_millis(1200);
    server.until(|_| Instant::now() > past_the_timer);
    assert!(server.accepted.is_empty());
}

#[test]
fn clients_that_leave_large_frames_unfinished_share_one_bound() {
    let mut pair = Pair::open();
    let mut unfinished = (MAX_REQUEST_BYTES as u32).to_le_bytes().to_vec();
    unfinished.resize(60 << 20, 0);
    // They log in first, since a busy machine copies their frames for longer than a handshake may take.
    let links = [(); 10].map(|()| pair.client.links.connect(pair.address));
    links.iter().for_each(|&link| pair.client.links.out(link).extend(frame(3)));
    pair.until(|server, _| server.received.len() == links.len() * frame(3).len());
    pair.server.received.clear();
    assert!(pair.server.closed.is_empty());
    links.iter().for_each(|&link| pair.client.links.out(link).extend_from_slice(&unfinished));
    pair.until(|server, _| server.closed.len() >= 2);
    pair.client.links.out(pair.link).extend(frame(3));
    pair.until(|server, _| server.received == frame(3));
}

/// Listens at an address of its own, and passes the first caller's bytes to `to` and back.
fn forwarder(at: SocketAddr, to: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind(at).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        let (caller, callee) = (listener.accept().unwrap().0, TcpStream::connect(to).unwrap());
        pass_on(&caller, &callee);
    });
    address
}

fn pass_on(caller: &TcpStream, callee: &TcpStream) {
    std::thread::scope(|scope| {
        scope.spawn(|| std::io::copy(&mut &*caller, &mut &*callee));
        let _ = std::io::copy(&mut &*callee, &mut &*caller);
        let _ = caller.shutdown(Shutdown::Both);
    });
}

/// The outcome for a dialler whose handshake is passed on from the same port of 127.0.0.77.
fn forwarded(security: &Security, trust: Trust, is_advertised: bool) -> Result<Trust, String> {
    let (mut server, mut client) = (End::new(security, Trust::Peer), End::new(security, trust));
    let address = server.hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let dialled = forwarder(([127, 0, 0, 77], address.port()).into(), address);
    if is_advertised {
        server.hub.advertise(dialled.ip());
    }
    if security.tls.is_none() {
        // A listener behind a router is believed once it is older than the handshake.
        std::thread::sleep(Duration::from_millis(1200));
    }
    let link = client.links.connect(dialled);
    Pair { server, client, address, link }.outcome()
}

#[test]
fn a_proof_that_was_meant_for_another_address_admits_nobody() {
    let security = secrets(Some("peer"), Some("password"));
    for trust in [Trust::Peer, Trust::Client] {
        assert!(forwarded(&security, trust, false).unwrap_err().contains("another address"));
    }
}

#[test]
fn a_listener_may_be_behind_a_router_that_it_advertises_or_behind_any_with_tls() {
    let security = secrets(Some("peer"), Some("password"));
    assert_eq!(forwarded(&security, Trust::Peer, true), Ok(Trust::Peer));
    let dir = tempfile::tempdir().unwrap();
    let security = Security { tls: tls_in(dir.path(), "tidemark").tls, ..security };
    assert_eq!(forwarded(&security, Trust::Peer, false), Ok(Trust::Peer));
}

fn bare_tls_client(files: &TlsFiles) -> rustls::ClientConnection {
    use rustls::pki_types::pem::PemObject;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(rustls::pki_types::CertificateDer::from_pem_file(&files.ca).unwrap()).unwrap();
    #[allow(deprecated, reason = "it is the provider that Tidemark is built with")]
    let provider = rustls::crypto::ring::default_provider().into();
    let config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    rustls::ClientConnection::new(config.into(), "tidemark".try_into().unwrap()).unwrap()
}

fn is_announced_as_long(turn: impl FnOnce()) -> bool {
    thread_local!(static IS_ANNOUNCED: Cell<bool> = const { Cell::new(false) });
    long_turn::begin_turn();
    long_turn::announce_next(|| IS_ANNOUNCED.set(true));
    turn();
    IS_ANNOUNCED.take()
}

#[test]
fn one_poll_signs_for_only_so_many_callers_and_announces_that_it_is_long() {
    const CALLERS: usize = 200;
    let dir = tempfile::tempdir().unwrap();
    let security = tls_in(dir.path(), "tidemark");
    let mut hello = Vec::new();
    bare_tls_client(security.tls.as_ref().unwrap()).write_tls(&mut hello).unwrap();
    let mut server = End::new(&security, Trust::Peer);
    let address = server.hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let callers: Vec<_> = (0..CALLERS).map(|_| TcpStream::connect(address).unwrap()).collect();
    (0..10).for_each(|_| server.turn());
    for mut caller in &callers {
        caller.set_nonblocking(true).unwrap();
        // On a slow machine its second may be up, and it has been closed.
        let _ = caller.write_all(&hello);
    }
    let peek = |caller: &TcpStream| caller.peek(&mut [0]).map_err(|error| error.kind());

    let is_announced = is_announced_as_long(|| server.turn());
    let answered = callers.iter().filter(|caller| peek(caller) == Ok(1)).count();
    assert!(answered <= 128, "it signed {answered} times in one poll");
    assert!(is_announced || answered < 20, "it signed {answered} times unannounced");
    server.until(|_| callers.iter().all(|caller| peek(caller) != Err(ErrorKind::WouldBlock)));
}

#[test]
fn strangers_that_send_a_byte_at_a_time_put_off_no_callers_tls_handshake() {
    allow_many_files();
    let dir = tempfile::tempdir().unwrap();
    let security = tls_in(dir.path(), "tidemark");
    let mut hello = Vec::new();
    bare_tls_client(security.tls.as_ref().unwrap()).write_tls(&mut hello).unwrap();
    let mut server = End::new(&security, Trust::Peer);
    let address = server.hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let strangers: Vec<_> = (0..400).map(|_| TcpStream::connect(address).unwrap()).collect();
    let mut caller = TcpStream::connect(address).unwrap();
    caller.set_nonblocking(true).unwrap();
    (0..10).for_each(|_| server.turn());
    // On a slow machine their second may be up, and they have been closed.
    strangers.iter().for_each(|mut stranger| drop(stranger.write_all(&hello[..1])));
    let _ = caller.write_all(&hello);

    (0..3).for_each(|_| server.turn());
    let answer = caller.peek(&mut [0]).map_err(|error| error.kind());
    assert_ne!(answer, Err(ErrorKind::WouldBlock), "it still waits behind the strangers");
}

#[test]
fn one_read_takes_a_bounded_number_of_tls_records_however_little_they_carry() {
    let dir = tempfile::tempdir().unwrap();
    let files = tls_in(dir.path(), "tidemark").tls.unwrap();
    let mut tls = bare_tls_client(&files);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let accepted = listener.accept().unwrap().0;
    let peeked = accepted.try_clone().unwrap();
    accepted.set_nonblocking(true).unwrap();
    let accepted = mio::net::TcpStream::from_std(accepted);
    let mut stream = Stream::new(accepted, Some(&Tls::server(&files).unwrap())).unwrap();
    std::thread::scope(|scope| {
        let shaking = scope.spawn(|| tls.complete_io(&mut socket).unwrap());
        while !shaking.is_finished() {
            stream.read(&mut [0]).unwrap_err();
        }
    });

    // Each byte of data comes with twenty changes of key.
    let mut records = Vec::new();
    for _ in 0..60 {
        (0..20).for_each(|_| tls.refresh_traffic_keys().unwrap());
        tls.writer().write_all(b"x").unwrap();
        while tls.wants_write() {
            tls.write_tls(&mut records).unwrap();
        }
    }
    socket.write_all(&records).unwrap();
    while peeked.peek(&mut vec![0; records.len()]).unwrap_or(0) < records.len() {}
    let mut data = stream.read(&mut [0; 100]).unwrap();
    assert!(data < 30, "one read took {data} bytes of data, with all that lay between them");
    while stream.was_cut_short() {
        data += stream.read(&mut [0; 100]).unwrap_or(0);
    }
    assert_eq!(data, 60, "the rest was left with no word that it was there");
}

#[test]
fn a_stranger_that_held_a_port_when_it_was_dialled_cannot_pass_the_proof_to_its_next_holder() {
    let security = secrets(Some("peer"), Some("password"));
    let (mut server, mut client) =
        (End::new(&security, Trust::Peer), End::new(&security, Trust::Peer));
    let squatter = TcpListener::bind("127.0.0.78:0").unwrap();
    let address = squatter.local_addr().unwrap();
    let link = client.links.connect(address);
    client.turn();
    let caller = squatter.accept().unwrap().0;
    drop(squatter);
    server.hub.listen(address).unwrap();
    let callee = TcpStream::connect(address).unwrap();
    std::thread::spawn(move || pass_on(&caller, &callee));
    let mut pair = Pair { server, client, address, link };
    assert!(pair.outcome().is_err() && pair.server.accepted.is_empty());
}

/// A listener on every address has a second one, so the dialler's own port is free to call it from.
#[test]
fn a_stranger_cannot_pass_a_proof_on_by_calling_from_the_diallers_own_address() {
    let security = secrets(Some("peer"), Some("password"));
    let (mut server, mut client) =
        (End::new(&security, Trust::Peer), End::new(&security, Trust::Peer));
    let squatter = TcpListener::bind("0.0.0.0:0").unwrap();
    let everywhere = squatter.local_addr().unwrap();
    let at = |host: u8| SocketAddr::from(([127, 0, 0, host], everywhere.port()));
    let link = client.links.connect(at(79));
    client.turn();
    let (caller, callers_address) = squatter.accept().unwrap();
    drop(squatter);
    server.hub.listen(everywhere).unwrap();
    server.hub.advertise(at(79).ip());
    let callee = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    callee.set_reuse_address(true).unwrap();
    // Some other program's socket may share that port, and keep the stranger from it.
    let _ = callee.bind(&callers_address.into());
    callee.connect(&at(80).into()).unwrap();
    std::thread::spawn(move || pass_on(&caller, &callee.into()));
    let mut pair = Pair { server, client, address: at(79), link };
    assert!(pair.outcome().is_err() && pair.server.accepted.is_empty());
}

#[test]
fn a_flood_of_requests_is_read_in_turns_and_holds_up_no_log() {
    let Pair { mut server, mut client, address, link: log } = Pair::open();
    server.links.set_class(server.accepted[0].0, Class::Log);
    let floods: Vec<_> = (0..40).map(|_| client.links.connect(address)).collect();
    floods.iter().for_each(|&link| client.links.out(link).extend(frame(0)));
    while server.received.len() < floods.len() * frame(0).len() {
        server.turn();
        client.turn();
    }
    floods.iter().for_each(|&link| client.links.out(link).extend(frame(30_000)));
    client.hub.flush(&mut client.links);
    client.links.out(log).extend(frame(3));
    client.hub.flush(&mut client.links);
    let mut sizes_by_poll: Vec<Vec<usize>> = Vec::new();
    while sizes_by_poll.concat().len() <= floods.len() {
        let mut events = Vec::new();
        server.hub.poll(&mut server.links, None, &mut events).unwrap();
        let size = |it: &Event| if let Event::Received(_, bytes) = it { bytes.len() } else { 0 };
        sizes_by_poll.push(events.iter().map(size).collect());
    }
    assert!(sizes_by_poll[0].contains(&frame(3).len()), "{sizes_by_poll:?}");
    assert!(sizes_by_poll.iter().all(|it| it.len() <= 10), "{sizes_by_poll:?}");
}
