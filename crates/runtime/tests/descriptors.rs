//! Alone in its process, because it uses up every file descriptor.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use tidemark_proto::{Event, Links, Trust};
use tidemark_runtime::{Hub, Security};

#[test]
fn a_hub_out_of_descriptors_carries_on_and_accepts_again_by_itself() {
    let mut hub = Hub::new(None, &Security::default(), Trust::Client).unwrap();
    let address = hub.listen(([127, 0, 0, 1], 0).into()).unwrap();
    let mut visitor = TcpStream::connect(address).unwrap();
    visitor.set_nonblocking(true).unwrap();
    let limit = libc::rlimit { rlim_cur: 64, rlim_max: 64 };
    // SAFETY: `limit` is valid for the call to read.
    assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &limit) }, 0);
    let hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();

    let (mut links, mut events) = (Links::default(), Vec::new());
    let link = links.connect(address);
    let mut turn = |events: &mut Vec<Event>| {
        hub.flush(&mut links);
        hub.poll(&mut links, Some(Duration::from_millis(5)), events).unwrap();
    };
    (0..5).for_each(|_| turn(&mut events));
    assert!(matches!(events[..], [Event::Closed(closed)] if closed == link));
    assert_eq!(visitor.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

    drop(hoard);
    let give_up = Instant::now() + Duration::from_secs(60);
    while !matches!(visitor.read(&mut [0]), Ok(1)) {
        assert!(Instant::now() < give_up, "the visitor was never greeted");
        turn(&mut events);
    }
}
