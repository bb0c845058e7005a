//! A chain's request. Its home drives it, so the client only waits.
//!
//! That shard answers at once with the chain's number, and the request is parked. The reply follows
//! when the chain closes, and is held until that is committed. If the link breaks, the shard moves or
//! the cluster rolls back meanwhile, the request is sent again, and its receipt says how it stands.

use std::num::NonZeroU32;

use siphasher::sip128::SipHasher24;
use tidemark_dpr::probe::planted;
use tidemark_dpr::{ChainNumber, ClientId, Edge, Session, SessionId, ShardId, Time, WorldLine};
use tidemark_proto::{ChainClosed, ClientToWorker, ONE_CHAIN_CLAIM, TokenClaim};

use super::table::{Goal, Held, Key, Pending, Place, Run, Until};
use super::{Core, Replies};

/// The name under which a chain keeps its receipt, if its session has no token. A receipt slot would
/// not do, since other requests need the slot while the chain runs.
#[cold]
pub(super) fn one_chain_claim(client: ClientId, session: &Session, run: &Run) -> TokenClaim {
    // A refused chain takes no number in its session, and may yet have a receipt.
    let number = u128::from(session.issued()) << 32 | u128::from(run.chain.map_or(0, u32::from));
    let words = [session.id().0, number].map(u128::to_le_bytes);
    let name = SipHasher24::new_with_key(&client.0.to_le_bytes()).hash(words.as_flattened());
    let made_in = session.worldline();
    TokenClaim { session: SessionId(name.as_u128()), number: ONE_CHAIN_CLAIM, made_in }
}

impl<T> Core<T> {
    #[cold]
    pub(super) fn count_chain(&mut self) -> NonZeroU32 {
        self.chains_sent = self.chains_sent.checked_add(1).unwrap_or(NonZeroU32::MIN);
        self.chains_sent
    }

    /// Tells a chain's home that it may drop the receipt. It is only a hint, and may be lost.
    #[cold]
    pub(super) fn release_chain(&mut self, key: Key) {
        let Pending { session, goal: Goal::Run(run), .. } = &self.table[key] else { return };
        if let Some(route) = self.lanes[run.shard.index()].route {
            let name = one_chain_claim(self.client_id, session, run).session;
            let link = self.peers.link(self.latest, route.peer, &mut self.links);
            self.links.send(link, &ClientToWorker::ChainReceived(run.shard, name));
        }
    }

    /// A chain's request has run, now or before. From here on it cannot be called "not run".
    #[cold]
    pub(super) fn handle_chain_reply(
        &mut self,
        now: Time,
        key: Key,
        (worldline, at): (WorldLine, Edge),
        body: &[u8],
    ) {
        let run = self.table[key].run();
        if !planted("chains: TRYAGAIN after a step") {
            run.unanswered_in = Some(worldline);
        }
        if let Some(number) = ChainNumber::in_receipt(body) {
            run.is_behind_name = false;
            return self.park(key, Until::Closed(at.shard, number, worldline));
        }
        run.held = Some(Box::new(Held { worldline, at, replies: Replies::from_slice(body) }));
        self.advance(now, key);
    }

    /// A request has not run, since an open chain has its name. It is sent again when that closes.
    #[cold]
    pub(super) fn await_name(
        &mut self,
        now: Time,
        key: Key,
        (worldline, other): (WorldLine, ChainNumber),
    ) {
        let run = self.table[key].run();
        run.is_behind_name = true;
        let home = run.shard;
        self.park(key, Until::Closed(home, other, worldline));
        self.lanes[home.index()].served();
        self.pump(now, home);
    }

    pub(super) fn handle_chain_closed(&mut self, now: Time, closed: ChainClosed) {
        let ChainClosed { worldline, home, chain, version, reply } = closed;
        while let Some(key) = self.parked.pop(Until::Closed(home, chain, worldline)) {
            let at = Edge { shard: home, version };
            match reply.as_ref().filter(|_| !self.table[key].run().is_behind_name) {
                Some(reply) => self.handle_chain_reply(now, key, (worldline, at), reply),
                None => self.advance(now, key),
            }
        }
    }

    /// Gives up on hearing that a shard's chains have closed, and queues their requests again.
    pub(super) fn recall_chains(&mut self, shard: ShardId) {
        let first = Until::Closed(shard, ChainNumber(0), WorldLine(0));
        let is_of_shard =
            |until: &Until| matches!(*until, Until::Closed(home, ..) if home == shard);
        while let Some(until) = { self.parked.groups_from(first).next() }.filter(is_of_shard) {
            let key = self.parked.pop(until).expect("a group has members");
            self.table[key].place = Place::InLane;
            self.lanes[shard.index()].push(&mut self.lane_nodes, key, None);
        }
    }
}
