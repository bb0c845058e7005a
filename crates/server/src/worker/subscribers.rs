//! Passing the coordinator's feed on to clients, and confirming that it is up to date.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_wire::{Beat, Feed, Link, Links, Message, View};

/// A question that has waited this many beats is dropped. Its client has gone elsewhere by then.
const MAX_BEATS_WAITED: u64 = 100;

#[derive(Default)]
pub(super) struct Subscribers {
    links: BTreeSet<Link>,
    /// The newest `Confirm` of each link, by the beat whose grant will answer it.
    confirms: BTreeMap<(u64, Link), u64>,
}

impl Subscribers {
    /// Without a view yet, the subscriber's feed starts when the worker's own does.
    pub fn add(&mut self, link: Link, view: Option<&View>, links: &mut Links) {
        self.links.insert(link);
        if let Some(view) = view {
            links.send(link, &Message::Feed(Feed::Whole(Box::new(view.clone()))));
        }
    }

    pub fn remove(&mut self, link: Link) {
        if self.links.remove(&link) {
            self.confirms.retain(|&(_, asker), _| asker != link);
        }
    }

    pub fn relay(&self, feed: Feed, links: &mut Links) {
        links.broadcast(self.links.iter().copied(), &Message::Feed(feed));
    }

    /// `beat` must not have been sent yet.
    pub fn await_grant(&mut self, link: Link, number: u64, beat: u64) {
        if self.links.contains(&link) {
            self.confirms.insert((beat, link), number);
        }
        while let Some(oldest) = self.confirms.first_entry()
            && oldest.key().0 + MAX_BEATS_WAITED < beat
        {
            oldest.remove();
        }
    }

    pub fn handle_grant(&mut self, beat: Beat, is_keepalive_due: bool, links: &mut Links) {
        while let Some(oldest) = self.confirms.first_entry()
            && oldest.key().0 <= beat.number
        {
            let ((_, link), number) = oldest.remove_entry();
            links.send(link, &Message::Confirmed(number));
        }
        if is_keepalive_due {
            links.broadcast(self.links.iter().copied(), &Message::Confirmed(0));
        }
    }
}
