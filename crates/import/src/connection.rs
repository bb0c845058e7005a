//! A connection whose replies time out, and which a pause of this process does not break.
//!
//! Linux fails a read after a stop signal if its socket has a timeout, and the client library then skips a
//! reply. So a thread reads with no timeout, and its caller keeps the time.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use anyhow::Context;
use redis::{RedisResult, Value};

/// It is counted a second at a time, so that a pause takes only one.
const REPLY_TIMEOUT_S: u32 = 60;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Connection {
    client: redis::Client,
    /// Commands, and how many they are.
    requests: Sender<(Vec<u8>, usize)>,
    replies: Receiver<RedisResult<Value>>,
}

impl Connection {
    pub fn open(client: redis::Client) -> RedisResult<Connection> {
        let mut socket = client.get_connection_with_timeout(CONNECT_TIMEOUT)?;
        let ((requests, asked), (answers, replies)) = (channel::<(Vec<u8>, usize)>(), channel());
        std::thread::spawn(move || {
            let outcome = asked.iter().try_for_each(|(commands, count)| {
                socket.send_packed_command(&commands)?;
                (0..count)
                    .try_for_each(|_| socket.recv_response().map(|it| _ = answers.send(Ok(it))))
            });
            if let Err(error) = outcome {
                _ = answers.send(Err(error));
            }
        });
        Ok(Connection { client, requests, replies })
    }

    /// After an error the connection is of no more use.
    pub fn exchange(&mut self, commands: &[u8], count: usize) -> anyhow::Result<Vec<Value>> {
        self.requests.send((commands.to_vec(), count))?;
        (0..count).map(|_| self.next_reply()).collect()
    }

    /// A large reply may take any time, so it waits for as long as the server answers new connections.
    fn next_reply(&self) -> anyhow::Result<Value> {
        let within_a_second = |_| self.replies.recv_timeout(Duration::from_secs(1)).ok();
        loop {
            if let Some(reply) = (0..REPLY_TIMEOUT_S).find_map(within_a_second) {
                return Ok(reply?);
            }
            self.ping().context("no reply for a minute")?;
        }
    }

    fn ping(&self) -> RedisResult<()> {
        let mut other = self.client.get_connection_with_timeout(CONNECT_TIMEOUT)?;
        other.set_read_timeout(Some(CONNECT_TIMEOUT))?;
        redis::cmd("PING").exec(&mut other)
    }
}
