//! Asking a gateway for the workers, when somebody else may be listening there.

use std::io::Read;
use std::net::{Shutdown, TcpListener};

use tidemark_client::discover;
use tidemark_runtime::Security;

#[test]
fn whoever_listens_at_a_gateways_address_is_not_sent_the_password() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let stranger = std::thread::spawn(move || {
        let (mut socket, mut heard) = (listener.accept().unwrap().0, String::new());
        socket.shutdown(Shutdown::Write).unwrap();
        socket.read_to_string(&mut heard).unwrap();
        heard
    });
    let security = Security { password: Some("sesame".into()), ..Security::default() };
    discover(&address, &security).unwrap_err();
    let heard = stranger.join().unwrap();
    assert!(!heard.is_empty() && !heard.contains("sesame"), "{heard}");
}
