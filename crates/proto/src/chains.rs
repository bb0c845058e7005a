//! What the workers say to each other about chains, and to the clients that wait for one.

use std::iter::Sum;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tidemark_command::chain::{Findings, Role};
use tidemark_dpr::{ChainNumber, Edge, Epoch, ShardId, StepId, Version, WallTime, WorldLine};

/// The number in a claim that is made for one chain, by a caller that has no token. A token's
/// numbers start at 1, and any client may use this one.
pub const ONE_CHAIN_CLAIM: u64 = 0;

/// A batch of steps of the sender's chains. Each batch gets one [`StepResults`], in the order sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steps {
    pub worldline: WorldLine,
    /// These come before the requests.
    pub releases: Vec<(HoldId, HoldRelease)>,
    /// Each a [`ChainRequest`].
    pub requests: Bytes,
    /// The receiver's shards whose floors the sender would like to know.
    pub floors_of: Vec<ShardId>,
    /// What the sender has held for a while for the receiver's chains, and would like to end.
    pub old_holds: Vec<HoldId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepResults {
    pub worldline: WorldLine,
    /// A [`StepResult`] for each request.
    pub results: Bytes,
    pub floors: Vec<(ShardId, ChainNumber)>,
    /// The chains below those were closed in this version or an earlier one.
    pub closed_by: Version,
    /// Those of the old holds that no chain needs, even after a rollback.
    pub needless_holds: Vec<(HoldId, HoldRelease)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChainRequest<'a> {
    Check(#[serde(borrow)] CheckRequest<'a>),
    Step(#[serde(borrow)] StepRequest<'a>),
}

/// Orders the checks of one chain. It has the home's epoch, and a count within that and the world-line.
pub type CheckRound = (WorldLine, Epoch, u64);

/// Asks a shard whether a chain's steps there would succeed, and to hold what they need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRequest<'a> {
    pub shard: ShardId,
    pub home: ShardId,
    pub chain: ChainNumber,
    pub round: CheckRound,
    pub opened_at: WallTime,
    /// Whether its first step may have run. No limit on memory then applies.
    pub has_begun: bool,
    /// A bit for the index of each of the commands.
    pub indices: u64,
    /// On the home, the write of any name follows those commands.
    #[serde(serialize_with = "as_bytes")]
    pub commands: &'a [u8],
}

/// What a shard holds for a chain, unless it has checked that in a later round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HoldId {
    pub shard: ShardId,
    pub home: ShardId,
    pub chain: ChainNumber,
    pub round: CheckRound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldRelease {
    /// The chain will be checked again, and keeps its turn at the keys that it has waited for.
    ForNow,
    /// It is closed, but a rollback could still have a debit on this shard paid back.
    AllButDebits,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepRequest<'a> {
    pub shard: ShardId,
    pub id: StepId,
    /// A version that its home had committed while the chain was open.
    pub open_after: Version,
    /// The step before it, unless that is known to be committed.
    pub after: Option<Edge>,
    /// As in a [`Request`](crate::Request).
    pub versions_waited: u8,
    #[serde(borrow)]
    pub role: Role<'a>,
    /// The process whose subscribers a `PUBLISH` counts, if it is known.
    pub publisher: Option<u32>,
    #[serde(serialize_with = "as_bytes")]
    pub command: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepResult<'a> {
    /// It ran in this version or an earlier one.
    Ran(Version, #[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// A check has read this version.
    Checked(Version, Findings),
    /// A check must wait for others to be done with the key that has this id.
    Contended(u64),
    /// A check is long, and the worker has no time for such work just now.
    TooLong,
    /// This attempt did not run.
    Later,
}

fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Appends a request or a result.
pub fn put_step(step: &impl Serialize, out: &mut Vec<u8>) {
    postcard::to_io(step, out).expect("a vector takes any write");
}

/// Takes a request or a result from the front of `bytes`.
pub fn take_step<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let step;
    (step, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(step)
}

/// For a client that was told, on the same link, that this chain was open. The reply counts only
/// once `version` is committed in `worldline`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainClosed {
    pub worldline: WorldLine,
    pub home: ShardId,
    pub chain: ChainNumber,
    pub version: Version,
    /// `None` if it is longer than the client had room for. The client then asks again.
    pub reply: Option<Bytes>,
}

/// The chains that have one shard for their home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainCounts {
    /// Since the cluster was founded, as is `failed`. A rollback lowers both. It is the next chain's
    /// number, so it leaps ahead when the shard is given up.
    pub begun: u64,
    /// Those in which a later command or a pay-back failed on the data.
    pub failed: u64,
    pub unfinished: u64,
    /// When the oldest unfinished one began, by its worker's clock.
    pub oldest: Option<WallTime>,
    /// The receipts that this shard holds, of any shard's chains.
    pub step_receipts: u64,
}

impl ChainCounts {
    /// How long the oldest unfinished chain has been going, or zero.
    pub fn oldest_age(&self, now: WallTime) -> Duration {
        Duration::from_millis(self.oldest.map_or(0, |began| now.0.saturating_sub(began.0)))
    }
}

impl Sum for ChainCounts {
    fn sum<I: Iterator<Item = Self>>(shards: I) -> Self {
        shards.fold(Self::default(), |sum, shard| ChainCounts {
            begun: sum.begun + shard.begun,
            failed: sum.failed + shard.failed,
            unfinished: sum.unfinished + shard.unfinished,
            oldest: sum.oldest.into_iter().chain(shard.oldest).min(),
            step_receipts: sum.step_receipts + shard.step_receipts,
        })
    }
}
