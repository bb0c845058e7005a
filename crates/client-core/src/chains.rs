//! A chain's request. Its first step's shard drives it, so the client only waits.
//!
//! That shard answers at once with the chain's number, and the request is parked. The reply follows
//! when the chain closes, and is held until that is committed. If the link breaks, the shard moves or
//! the cluster rolls back meanwhile, the request is sent again, and its receipt says how it stands.

use tidemark_dpr::probe::planted;
use tidemark_dpr::{ChainNumber, ClientId, Edge, Session, SessionId, ShardId, Time, WorldLine};
use tidemark_proto::{ChainClosed, ONE_CHAIN_CLAIM, TokenClaim};

use super::table::{Held, Key, Place, Until};
use super::{Core, Replies};

/// The name under which a session's next operation keeps its receipt, if it is a chain and the
/// session has no token. A receipt slot would not do, since other requests need the slot while the
/// chain runs.
pub(super) fn one_chain_claim(client: ClientId, session: &Session) -> TokenClaim {
    // Odd, and unrelated to the stride between sessions' own ids.
    const STRIDE: u128 = 0xd1b5_4a32_d192_ed03_aef1_7502_108e_f2d9;
    let offset = u128::from(session.issued() + 1).wrapping_mul(STRIDE);
    let session = SessionId((session.id().0 ^ client.0.rotate_left(64)).wrapping_add(offset));
    TokenClaim { session, number: ONE_CHAIN_CLAIM }
}

impl<T> Core<T> {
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
            return self.park(key, Until::Closed(at.shard, number, worldline));
        }
        run.held = Some(Box::new(Held { worldline, at, replies: Replies::from_slice(body) }));
        self.advance(now, key);
    }

    pub(super) fn handle_chain_closed(&mut self, now: Time, closed: ChainClosed) {
        let ChainClosed { worldline, home, chain, version, reply } = closed;
        while let Some(key) = self.parked.pop(Until::Closed(home, chain, worldline)) {
            self.handle_chain_reply(now, key, (worldline, Edge { shard: home, version }), &reply);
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
