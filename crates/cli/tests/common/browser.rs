//! Chromium with no window, driven by the WebDriver protocol.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use serde_json::{Value, json};

use super::{Ports, Running, TIMEOUT, eventually};

const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-sync \
                     --disable-background-networking --disable-component-update";

pub struct Browser {
    session: String,
    ports: Ports,
    _driver: Running,
}

impl Browser {
    /// With a phone's screen of this width. `None` if `chromedriver` is not installed.
    pub fn phone(width: u32) -> Option<Browser> {
        Command::new("chromedriver").arg("--version").output().ok()?;
        let (ports, mut command) = (Ports::reserve(), Command::new("chromedriver"));
        command.arg(format!("--port={}", ports.first));
        let mut browser =
            Browser { session: String::new(), _driver: Running::spawn(command), ports };
        eventually("chromedriver", || {
            TcpStream::connect(("127.0.0.1", browser.ports.first)).is_ok()
        });
        // Chromium does not start as root with its sandbox.
        let as_root = rustix::process::geteuid().is_root().then_some("--no-sandbox");
        let options = json!({
            "args": Vec::from_iter(FLAGS.split_whitespace().chain(as_root)),
            "mobileEmulation": {"deviceMetrics": {"width": width, "height": 800}},
        });
        let wanted = json!({"capabilities": {"alwaysMatch": {"goog:chromeOptions": options}}});
        let id = browser.call("POST", "", &wanted).unwrap()["sessionId"].take();
        browser.session = format!("/{}", id.as_str().expect("Chromium starts"));
        Some(browser)
    }

    pub fn open(&self, url: &str) {
        self.call("POST", "/url", &json!({"url": url})).unwrap();
    }

    pub fn evaluate(&self, expression: &str) -> Value {
        let script = json!({"script": format!("return {expression}"), "args": []});
        self.call("POST", "/execute/sync", &script).unwrap()
    }

    /// What a reader sees.
    pub fn text(&self) -> String {
        self.evaluate("document.body.innerText").as_str().unwrap_or_default().to_owned()
    }

    #[track_caller]
    pub fn wait_for_text(&self, words: &str) {
        eventually(words, || self.text().contains(words));
    }

    fn call(&self, method: &str, path: &str, body: &Value) -> std::io::Result<Value> {
        let (mut socket, body) =
            (TcpStream::connect(("127.0.0.1", self.ports.first))?, body.to_string());
        socket.set_read_timeout(Some(TIMEOUT))?;
        let head = format!("{method} /session{}{path} HTTP/1.1\r\nHost: localhost", self.session);
        socket.write_all(
            format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).as_bytes(),
        )?;
        let mut answer = BufReader::new(socket);
        answer.by_ref().lines().map_while(Result::ok).find(String::is_empty);
        let mut values = serde_json::Deserializer::from_reader(answer).into_iter::<Value>();
        Ok(values.next().ok_or(std::io::ErrorKind::UnexpectedEof)??["value"].take())
    }
}

impl Drop for Browser {
    /// Chromium would outlive its driver.
    fn drop(&mut self) {
        let _ = self.call("DELETE", "", &json!({}));
    }
}
