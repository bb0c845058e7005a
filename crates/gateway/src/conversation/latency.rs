//! The `LATENCY` command.

use super::Conversation;
use crate::command::{Keyword, Refusal};
use crate::thread::{EVENTS, History, Turn};

impl Conversation {
    pub fn latency(
        &mut self,
        turn: &Turn,
        subcommand: &[u8],
        args: &[&[u8]],
    ) -> Result<(), Refusal> {
        let (mut histories, mut reply) = (turn.shared.spikes.get(), self.reply());
        let events = EVENTS.into_iter().zip(histories.iter_mut());
        let events = events.filter(|(_, history)| !history.samples.is_empty());
        let is_named = |(event, _): &(&str, &mut History)| {
            args.is_empty() || args.iter().any(|it| it.eq_ignore_ascii_case(event.as_bytes()))
        };
        let events = Vec::from_iter(events.filter(is_named));
        match (Keyword::of(subcommand).bytes(), args) {
            (b"LATEST", []) => {
                reply.array(events.len());
                for (event, History { samples, worst_ms }) in events {
                    let (second, ms) = samples[samples.len() - 1];
                    reply.array(4).bulk(event).int(second).int(ms).int(*worst_ms);
                }
            }
            (b"HISTORY", [_]) => {
                let samples = || events.iter().flat_map(|(_, history)| &history.samples);
                reply.array(samples().count());
                samples().for_each(|&(second, ms)| _ = reply.array(2).int(second).int(ms));
            }
            (b"RESET", _) => {
                reply.int(events.len());
                events.into_iter().for_each(|(_, history)| *history = History::default());
            }
            // No command is timed by its name, and Redis too lists only those that are.
            (b"HISTOGRAM", _) => _ = reply.map(0),
            _ => return Err(Refusal::subcommand("LATENCY", subcommand)),
        }
        Ok(())
    }
}
