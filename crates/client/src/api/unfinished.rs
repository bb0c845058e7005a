//! What a rollback took from an action, and the action has yet to do again.
//!
//! [`Session::run`](super::Session::run) acknowledges a loss for the application, since it means to
//! make that good. The session keeps this record meanwhile, and not the action, so that it can still
//! tell of the loss if the action is abandoned.

use super::Operation;

pub(super) struct Unfinished {
    /// Each lost operation, and the number that it was last sent again as.
    lost: Vec<(Operation, Option<u64>)>,
    /// Whether the session's next call is the action's own, which is not told of the loss.
    pub(super) is_redoing: bool,
}

impl Unfinished {
    pub(super) fn new(lost: Vec<Operation>) -> Unfinished {
        Unfinished { lost: lost.into_iter().map(|it| (it, None)).collect(), is_redoing: false }
    }

    #[cold]
    pub(super) fn note_sending(&mut self, number: u64, command: &[u8]) {
        // If an earlier command was sent with this number, it did not run.
        self.lost.iter_mut().for_each(|(_, sent_as)| _ = sent_as.take_if(|it| *it == number));
        let mut unsent = self.lost.iter_mut().filter(|(_, sent_as)| sent_as.is_none());
        if let Some((_, sent_as)) = unsent.find(|(lost, _)| lost.encoded == command) {
            *sent_as = Some(number);
        }
    }

    /// Those that are not among the session's `issued` operations, numbered to follow them.
    pub(super) fn remainder(&self, issued: u64) -> Vec<Operation> {
        let left = self.lost.iter().filter(|(_, sent)| sent.is_none_or(|it| it > issued));
        left.zip(issued + 1..)
            .map(|((lost, _), number)| Operation { number, ..lost.clone() })
            .collect()
    }
}
