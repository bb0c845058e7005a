use std::net::{TcpListener, TcpStream};

use socket2::SockRef;
use tidemark_client::Options;
use tidemark_gateway::{GatewayConfig, Ports};
use tidemark_proto::Trust;
use tidemark_runtime::TlsFiles;

use super::*;

const MAX_STRANGERS: usize = 16;

/// A driver that finds `callers` connections waiting for it, and their other ends.
fn behind(callers: usize) -> (Driver, Vec<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let (arrivals, inbox) = mpsc::channel();
    let call = |_| {
        let caller = TcpStream::connect(address).unwrap();
        let (socket, peer) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let called_after = tidemark_runtime::Clock::new().now();
        arrivals
            .send(Arrival { socket, peer, port: Port::Session, is_cluster: false, called_after })
            .unwrap();
        caller
    };
    let (callers, count) = ((0..callers).map(call).collect(), Arc::new(callers.into()));
    let options = Options { seeds: vec![address], source_ip: None, security: Default::default() };
    let mut reactor = Reactor::connecting_as(Trust::Peer, &options).unwrap();
    let gateway = Gateway::new(GatewayConfig {
        op_timeout: Duration::from_secs(1),
        password: Some("sesame".into()),
        ports: Ports::above(1),
        first_client_id: 1,
    });
    let registry = reactor.hub().registry().try_clone().unwrap();
    (Driver::new(reactor, registry, gateway, inbox, count, None, MAX_STRANGERS), callers)
}

#[test]
fn a_client_is_read_before_the_strangers_behind_it_can_have_it_shed() {
    let (mut driver, mut callers) = behind(10 * MAX_STRANGERS);
    callers[0].write_all(b"AUTH sesame\r\n").unwrap();
    (0..3).for_each(|_| driver.turn().unwrap());
    let mut reply = [0; 5];
    callers[0].read_exact(&mut reply).unwrap();
    assert_eq!(&reply, b"+OK\r\n");
}

#[test]
fn strangers_that_are_shed_give_their_places_back_before_many_more_are_admitted() {
    let (mut driver, _callers) = behind(10 * MAX_STRANGERS);
    while driver.admitted < 10 * MAX_STRANGERS as u64 {
        driver.turn().unwrap();
    }
    assert!(driver.clients.capacity() <= 2 * MAX_STRANGERS, "{}", driver.clients.capacity());
}

/// A driver with TLS, and the other end of the one connection that waits for it.
fn with_tls() -> (Driver, Stream) {
    let dir = tempfile::tempdir().unwrap();
    let made = rcgen::generate_simple_self_signed(["tidemark".to_owned()]).unwrap();
    let (cert, key) = (dir.path().join("cert"), dir.path().join("key"));
    std::fs::write(&cert, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let files = TlsFiles { ca: cert.clone(), cert, key };
    let (mut driver, mut callers) = behind(1);
    driver.tls = Some(Tls::server(&files).unwrap());
    callers[0].set_nonblocking(true).unwrap();
    let socket = mio::net::TcpStream::from_std(callers.remove(0));
    (driver, Stream::new(socket, Some(&Tls::client(&files).unwrap())).unwrap())
}

fn turn(driver: &mut Driver) {
    driver.reactor.hub().waker().wake().and_then(|()| driver.turn()).unwrap();
}

/// Sends `commands` again and again, and says whether the caller was answered every time.
fn outlasts_the_bound_on_records(commands: &str, replies: usize) -> bool {
    let (mut driver, mut caller) = with_tls();
    (0..2 * MAX_STRANGER_RECORD_BYTES / commands.len()).all(|_| {
        let (mut owed, mut byte) = (replies, [0]);
        let mut is_open = caller.write_all(commands.as_bytes()).is_ok();
        while is_open && owed > 0 {
            match caller.read(&mut byte) {
                Ok(1) => owed -= usize::from(byte == *b"\n"),
                Err(error) if error.kind() == WouldBlock => turn(&mut driver),
                _ => is_open = false,
            }
        }
        is_open
    })
}

#[test]
fn only_a_caller_that_has_never_given_the_password_is_cut_off_for_its_tls_records() {
    let padding = "x".repeat(4000);
    assert!(!outlasts_the_bound_on_records(&format!("PING {padding}\r\n"), 1));
    let borrowed_from_a_pool = format!("AUTH sesame\r\nSELECT {padding}\r\nRESET\r\n");
    assert!(outlasts_the_bound_on_records(&borrowed_from_a_pool, 3));
}

#[test]
fn a_stranger_whose_time_is_up_is_let_go_though_tls_has_records_for_it() {
    let (mut driver, mut stranger) = with_tls();
    stranger.write_all(b"x\n").unwrap();
    while stranger.read(&mut [0]).is_err() {
        turn(&mut driver);
    }
    // It reads no more, and so the socket fills.
    while driver.clients[0].stream.write(&[0; 1 << 16]).is_ok() {}
    // With a smaller buffer it stays full, though some of its bytes are still being acknowledged.
    SockRef::from(&*driver.clients[0].stream.socket()).set_send_buffer_size(0).unwrap();
    assert!(driver.clients[0].stream.has_unsent());

    let mut later = driver.reactor.now();
    later.time = later.time + Duration::from_secs(31);
    driver.gateway.advance(later, driver.reactor.core());
    turn(&mut driver);
    assert!(driver.clients.get(0).is_none_or(|client| client.linger_until.is_some()));
}
