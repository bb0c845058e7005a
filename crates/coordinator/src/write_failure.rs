//! What an operator is told while the store can be read and not written, as when etcd is out of space.
//!
//! The standby then goes round and round: it reads, waits for the witnesses, and fails to claim. Its own
//! excuse is for the step that it is at, and would blame the witnesses.

use std::time::Duration;

use tidemark_dpr::Time;

use super::{StoreReply, StoreRequest};

/// A coordinator that has not tried to write again by now is waiting for something else.
const RETRY_WITHIN: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct WriteFailure {
    is_writing: bool,
    /// When and why the last write failed, if it did.
    last: Option<(Time, String)>,
}

impl WriteFailure {
    pub fn note_request(&mut self, request: &StoreRequest) {
        self.is_writing = matches!(request, StoreRequest::Swap(_));
    }

    pub fn handle_reply(&mut self, now: Time, reply: &StoreReply) {
        if std::mem::take(&mut self.is_writing) {
            self.last = match reply {
                StoreReply::Failed(reason) => Some((now, reason.clone())),
                _ => None,
            };
        }
    }

    pub fn excuse(&self, now: Time) -> Option<String> {
        match &self.last {
            Some((at, reason)) if self.is_writing || now - *at < RETRY_WITHIN => {
                Some(format!("the coordinator's store is not working: {reason}"))
            }
            _ => self
                .is_writing
                .then(|| "the coordinator waits for its store to take a write".into()),
        }
    }
}
