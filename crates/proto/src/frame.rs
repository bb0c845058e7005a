//! Frames: a 32-bit little-endian length, a kind, and a body.
//!
//! There is no batch frame. A batch is whatever one `write` carried, so it needs no timer.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_dpr::append::append_from;
use tidemark_dpr::{Attempt, Edge, MAX_SLOTS, SessionId, ShardId, Stamp, Version, WorldLine};
use zerocopy::little_endian::{U16, U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{Busy, Moment, StartBy};

/// The most that one request's commands may take.
pub const MAX_REQUEST_BYTES: usize = 64 << 20;
/// The most that any frame may take.
pub const MAX_FRAME_BYTES: usize = 512 << 20;

pub(crate) const LENGTH_BYTES: usize = 4;
const MESSAGE: u8 = 0;
const REQUEST: u8 = 1;
const TOKEN_REQUEST: u8 = 2;
const REPLY: u8 = 3;
/// Only on a [trunk](crate::channels).
pub(crate) const ENVELOPE: u8 = 4;
/// A request that belongs to no session.
const PLAIN_REQUEST: u8 = 5;
/// Above its kind, a request says how many times [`ReplyLimit::NONE`] is halved to give its limit,
/// and a message gives its [`Message::KIND`].
pub(crate) const KIND_BITS: u8 = 3;
pub(crate) const KIND_MASK: u8 = (1 << KIND_BITS) - 1;
/// Set beside a request's attempt.
const ASKS_LAST_CHANGE: u8 = 0x80;
const IS_NEAR_DEADLINE: u8 = 0x04;
/// The versions waited lie between those two bits.
const WAITED_SHIFT: u8 = 3;
const ATTEMPT_MASK: u8 = IS_NEAR_DEADLINE - 1;

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {0} bytes is over the limit")]
    Oversized(usize),
    #[error("a malformed frame; is the peer a different version of Tidemark?")]
    Malformed,
}

#[derive(Debug)]
pub enum Frame<'a> {
    Request(Request<'a>),
    Reply(Reply<'a>),
    Message(Encoded<'a>),
}

impl Frame<'_> {
    /// The message, if this is one of that pair of roles.
    pub fn message<M: Message>(&self) -> Option<M> {
        if let Frame::Message(message) = self { message.decode() } else { None }
    }
}

/// A message that has not been decoded. A few bytes of one can stand for a great deal of memory, so
/// its receiver decodes only the kinds that the sender may send.
#[derive(Clone, Copy, Debug)]
pub struct Encoded<'a> {
    kind: u8,
    body: &'a [u8],
}

impl<'a> Encoded<'a> {
    #[inline]
    pub(crate) fn body_if(self, kind: u8) -> Option<&'a [u8]> {
        (self.kind == kind).then_some(self.body)
    }

    /// `None` if it is malformed, or of another kind.
    pub fn decode<M: Message>(self) -> Option<M> {
        (self.kind == M::KIND).then(|| postcard::from_bytes(self.body).ok())?
    }
}

/// The first bytes of a message of this kind, whose body has this length.
#[inline]
pub(crate) const fn message_head(kind: u8, body_bytes: usize) -> [u8; 5] {
    let [a, b, c, d] = (body_bytes as u32 + 1).to_le_bytes();
    [a, b, c, d, kind << KIND_BITS | MESSAGE]
}

/// What one publication of an owner's tail has added to the streams that it sends a mirror.
pub struct Pieces<'a>(pub &'a [u8]);

impl<'a> Pieces<'a> {
    /// No [`Message`] has it.
    const KIND: u8 = 22;

    #[inline]
    pub fn of(message: Encoded<'a>) -> Option<Pieces<'a>> {
        message.body_if(Self::KIND).map(Pieces)
    }

    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&message_head(Self::KIND, self.0.len()));
        out.extend_from_slice(self.0);
    }
}

/// A run of operations for one shard, executed together in one version or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request<'a> {
    pub worldline: WorldLine,
    pub shard: ShardId,
    /// Which of this client's slots for the shard the request occupies.
    pub slot: u16,
    /// Grows with each request that the client makes of the shard. Attempts at one share it.
    pub serial: u64,
    /// The session's previous operation, unless that is known to be committed.
    pub after: Option<Edge>,
    pub stamp: Stamp,
    pub attempt: Attempt,
    /// A write that has no receipt is [late](Outcome::Late) after this.
    pub start_by: StartBy,
    /// For reads that will wait for their commit. Their outcome then names the version that last
    /// changed their keys, or version 0 if that is committed.
    pub asks_last_change: bool,
    /// How far the shard's cut has moved while the request has waited to run, up to
    /// [`MAX_VERSIONS_WAITED`](Self::MAX_VERSIONS_WAITED).
    pub versions_waited: u8,
    /// It has been deferred, and will soon time out.
    pub is_near_deadline: bool,
    /// It belongs to no session, so its reply need not wait for a mirror. It has no token.
    pub is_plain: bool,
    pub reply_limit: ReplyLimit,
    /// Present if the receipt is to be kept under the session's name rather than the slot's.
    pub token: Option<TokenClaim>,
    /// One or more encoded commands. None stand for those that the worker has [kept](Outcome::Late).
    pub commands: &'a [u8],
}

/// The most that a request's sender has room for in replies. It is a power of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplyLimit(u8);

impl ReplyLimit {
    /// More than any frame holds.
    pub const NONE: ReplyLimit = ReplyLimit(31);

    #[inline]
    pub fn at_least(bytes: usize) -> ReplyLimit {
        ReplyLimit(bytes.min(Self::NONE.bytes()).next_power_of_two().ilog2() as u8)
    }

    #[inline]
    pub fn bytes(self) -> usize {
        1 << self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenClaim {
    pub session: SessionId,
    /// The number of the request's first operation.
    pub number: u64,
    /// The token's own world-line. The request's is later if the session has slept through a rollback.
    pub made_in: WorldLine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply<'a> {
    /// The request's.
    pub worldline: WorldLine,
    pub shard: ShardId,
    pub slot: u16,
    pub serial: u64,
    pub outcome: Outcome,
    /// One encoded reply for each command if it ran; the reason, as text, if it was `Invalid`.
    pub body: &'a [u8],
}

/// Every outcome but the first two means that *this attempt* did not run and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Ran(Version),
    /// It ran, and its shard's mirror may yet lack it. The body ends with its [`Parts`](crate::Parts).
    Streamed(Version),
    /// Not now. A worker queues nothing. The client waits a little, or for a newer view, and asks again.
    Busy(Busy),
    /// The real reply will follow. This one only lets the link send its next batch meanwhile.
    Held,
    /// Not now, though the shard serves others: this request is long, and long ones have had their
    /// share of the worker's time. Or it would write, and the shard's disks would not take that.
    Deferred,
    /// It says nothing of any other attempt.
    OutOfMemory,
    /// Out of memory for good: the request's slot records that, so no attempt at it will ever run.
    Refused,
    /// The shard cannot tell whether this is a late attempt at a write that has run, or that was
    /// told lost. Only a retry runs it.
    Doubted,
    /// The replies would pass the request's limit, and take about this many bytes at least. A write's
    /// slot records that, so no attempt at it will ever run. For a token it says nothing of any other.
    TooLong(u32),
    /// The caller has moved past this request, or it is too old to be told from one that ran.
    Stale,
    /// No attempt at it will ever run.
    Invalid,
    /// A blocking command must wait. Unless this answers a first attempt, a write's slot records
    /// that, so no attempt at it will ever run. Any body is the command to send from now on.
    Blocked {
        was_first: bool,
    },
    /// It came after its [`StartBy`]. If it `is_kept`, the next attempt on this link may leave its commands out.
    Late {
        now: Moment,
        is_kept: bool,
    },
    /// A chain with no token has been [cancelled](StartBy::CANCELLED), so no attempt at it will ever run.
    Cancelled,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Head {
    length: U32,
    kind: u8,
    /// A request's attempt, or a reply's outcome.
    code: u8,
    shard: U16,
    worldline: U32,
    slot: U16,
    serial: U64,
    /// A request's dependency, or a reply's version or size. No operation runs in version 0.
    version: U64,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct RequestHead {
    head: Head,
    after_shard: U16,
    stamp: U64,
    start_by: [u8; 6],
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct ClaimTail {
    session: U128,
    number: U64,
    made_in: U32,
}

impl<'a> Request<'a> {
    pub const MAX_VERSIONS_WAITED: u8 = 15;

    #[inline(always)]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let claim_bytes = self.token.map_or(0, |_| size_of::<ClaimTail>());
        let length = size_of::<RequestHead>() - LENGTH_BYTES + claim_bytes + self.commands.len();
        let kind = match self.token {
            Some(_) => TOKEN_REQUEST,
            None if self.is_plain => PLAIN_REQUEST,
            None => REQUEST,
        };
        let head = Head {
            length: (length as u32).into(),
            kind: kind | (ReplyLimit::NONE.0 - self.reply_limit.0) << KIND_BITS,
            code: self.attempt as u8
                | (self.versions_waited << WAITED_SHIFT)
                | if self.is_near_deadline { IS_NEAR_DEADLINE } else { 0 }
                | if self.asks_last_change { ASKS_LAST_CHANGE } else { 0 },
            shard: self.shard.0.into(),
            worldline: self.worldline.0.into(),
            slot: self.slot.into(),
            serial: self.serial.into(),
            version: self.after.map_or(0, |edge| edge.version.0).into(),
        };
        let after_shard = self.after.map_or(0, |edge| edge.shard.0).into();
        let (stamp, start_by) = (self.stamp.0.into(), self.start_by.to_bytes());
        out.extend_from_slice(RequestHead { head, after_shard, stamp, start_by }.as_bytes());
        if let Some(TokenClaim { session, number, made_in }) = self.token {
            let (session, made_in) = (session.0.into(), made_in.0.into());
            let tail = ClaimTail { session, number: number.into(), made_in };
            out.extend_from_slice(tail.as_bytes());
        }
        out.extend_from_slice(self.commands);
    }

    /// As [`RequestFrame::reply`], but slower.
    pub fn reply(&self, out: &mut Vec<u8>, answer: impl FnOnce(&mut Vec<u8>) -> Outcome) {
        let mut frame = Vec::new();
        Request { commands: &[], ..*self }.encode(&mut frame);
        RequestFrame::split(&frame).expect("it has just been encoded").0.reply(out, answer);
    }
}

/// A [`Request`] where it lies in a buffer. A worker holds many, and reads each field once.
#[derive(Clone, Copy)]
pub struct RequestFrame<'a> {
    head: &'a RequestHead,
    claim: Option<&'a ClaimTail>,
    pub commands: &'a [u8],
}

impl<'a> RequestFrame<'a> {
    /// The first frame and what follows it, if that frame is a sound request.
    #[inline(always)]
    pub fn split(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (frame, rest) = bytes.split_at_checked(frame_bytes(bytes)?)?;
        let (head, body) = RequestHead::ref_from_prefix(frame).ok()?;
        let (claim, commands) = match head.head.kind & KIND_MASK {
            REQUEST | PLAIN_REQUEST => (None, body),
            TOKEN_REQUEST => {
                ClaimTail::ref_from_prefix(body).ok().map(|(it, rest)| (Some(it), rest))?
            }
            _ => return None,
        };
        let is_sound = usize::from(head.head.slot.get()) < MAX_SLOTS
            && head.head.code & ATTEMPT_MASK <= Attempt::Retry as u8;
        is_sound.then_some((RequestFrame { head, claim, commands }, rest))
    }

    /// Once inlined, it reads only the fields that its caller uses.
    #[inline(always)]
    pub fn decode(&self) -> Request<'a> {
        let RequestHead { head, after_shard, stamp, start_by } = self.head;
        let after =
            Edge { shard: ShardId(after_shard.get()), version: Version(head.version.get()) };
        Request {
            worldline: WorldLine(head.worldline.get()),
            shard: ShardId(head.shard.get()),
            slot: head.slot.get(),
            serial: head.serial.get(),
            after: (after.version != Version(0)).then_some(after),
            stamp: Stamp(stamp.get()),
            attempt: match head.code & ATTEMPT_MASK {
                0 => Attempt::First,
                1 => Attempt::Again,
                _ => Attempt::Retry,
            },
            start_by: StartBy::from_bytes(*start_by),
            versions_waited: (head.code & !ASKS_LAST_CHANGE) >> WAITED_SHIFT,
            is_near_deadline: head.code & IS_NEAR_DEADLINE != 0,
            asks_last_change: head.code & ASKS_LAST_CHANGE != 0,
            is_plain: head.kind & KIND_MASK == PLAIN_REQUEST,
            reply_limit: ReplyLimit(ReplyLimit::NONE.0 - (head.kind >> KIND_BITS)),
            token: self.claim.map(|tail| TokenClaim {
                session: SessionId(tail.session.get()),
                number: tail.number.get(),
                made_in: WorldLine(tail.made_in.get()),
            }),
            commands: self.commands,
        }
    }

    /// Appends this request's reply. `answer` appends the body in place and gives the outcome.
    #[inline(always)]
    pub fn reply(&self, out: &mut Vec<u8>, answer: impl FnOnce(&mut Vec<u8>) -> Outcome) {
        let start = out.len();
        append_from::<{ size_of::<Head>() }>(out, zerocopy::transmute_ref!(&self.head.head));
        let (code, version) = match answer(out) {
            Outcome::Ran(version) => (0, version.0),
            Outcome::Streamed(version) => (13, version.0),
            Outcome::Held => (14, 0),
            Outcome::Busy(why) => (1, why as u64),
            Outcome::OutOfMemory => (2, 0),
            Outcome::Stale => (3, 0),
            Outcome::Invalid => (4, 0),
            Outcome::Deferred => (5, 0),
            Outcome::Refused => (6, 0),
            Outcome::Doubted => (7, 0),
            Outcome::TooLong(bytes) => (8, bytes.into()),
            Outcome::Blocked { was_first } => (12, was_first.into()),
            Outcome::Late { now, is_kept } => (15 + u8::from(is_kept), now.0),
            Outcome::Cancelled => (17, 0),
        };
        let length = length_since(start, out);
        let (head, _) = Head::mut_from_prefix(&mut out[start..]).expect("it was appended");
        (head.length, head.kind, head.code, head.version) =
            (length.into(), REPLY, code, version.into());
    }
}

impl<'a> Reply<'a> {
    /// Appends the frame of a `Streamed` reply as one that `Ran`, without its parts.
    #[inline]
    pub fn append_marked(frame: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&frame[..frame.len() - size_of::<crate::Parts>()]);
        let length = length_since(start, out);
        let (head, _) = Head::mut_from_prefix(&mut out[start..]).expect("it is a reply");
        (head.length, head.code) = (length.into(), 0);
    }

    #[inline(always)]
    fn decode(frame: &'a [u8]) -> Option<Reply<'a>> {
        let (head, body) = Head::ref_from_prefix(frame).ok()?;
        let outcome = match head.code {
            0 => Outcome::Ran(Version(head.version.get())),
            1 => Outcome::Busy(Busy::of(head.version.get())?),
            2 => Outcome::OutOfMemory,
            3 => Outcome::Stale,
            4 => Outcome::Invalid,
            5 => Outcome::Deferred,
            6 => Outcome::Refused,
            7 => Outcome::Doubted,
            8 => Outcome::TooLong(head.version.get().try_into().ok()?),
            12 => Outcome::Blocked { was_first: head.version.get() != 0 },
            13 => Outcome::Streamed(Version(head.version.get())),
            14 => Outcome::Held,
            15 | 16 => Outcome::Late { now: Moment(head.version.get()), is_kept: head.code == 16 },
            17 => Outcome::Cancelled,
            _ => return None,
        };
        Some(Reply {
            worldline: WorldLine(head.worldline.get()),
            shard: ShardId(head.shard.get()),
            slot: head.slot.get(),
            serial: head.serial.get(),
            outcome,
            body,
        })
    }
}

/// What one role may say to another, apart from requests and replies.
pub trait Message: Serialize + DeserializeOwned {
    /// Tells the pairs of roles apart. It is below 32.
    const KIND: u8;

    /// Appends the message as one frame.
    fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&[0, 0, 0, 0, Self::KIND << KIND_BITS | MESSAGE]);
        postcard::to_io(self, &mut *out).expect("a vector takes any write");
        let length = length_since(start, out);
        out[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    fn to_frame(&self) -> Bytes {
        let mut frame = Vec::new();
        self.encode(&mut frame);
        frame.into()
    }
}

/// How many of these whole frames are replies.
#[inline]
pub fn count_replies(mut frames: &[u8]) -> usize {
    let mut replies = 0;
    while let Some(size) = frame_bytes(frames) {
        replies += usize::from(size > LENGTH_BYTES && frames.get(LENGTH_BYTES) == Some(&REPLY));
        frames = frames.get(size..).unwrap_or_default();
    }
    replies
}

/// A frame too long to say so is given a length that its receiver will refuse.
#[inline]
fn length_since(start: usize, out: &[u8]) -> u32 {
    u32::try_from(out.len() - start - LENGTH_BYTES).unwrap_or(u32::MAX)
}

/// The size of the frame that `bytes` starts with, once its length has arrived.
#[inline]
pub(crate) fn frame_bytes(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|length| LENGTH_BYTES + u32::from_le_bytes(*length) as usize)
}

/// How many of `bytes` make up whole frames. A frame over `limit` is refused as soon as its length
/// is seen, before any memory is set aside for it.
pub fn whole_frames(bytes: &[u8], limit: usize) -> Result<usize, FrameError> {
    let mut whole = 0;
    while let Some(size) = frame_bytes(&bytes[whole..]) {
        if size > limit {
            return Err(FrameError::Oversized(size));
        }
        if size > bytes.len() - whole {
            break;
        }
        whole += size;
    }
    Ok(whole)
}

/// Decodes a run of whole frames. It ends after the first error.
pub struct Frames<'a>(pub &'a [u8]);

impl<'a> Frames<'a> {
    /// Takes the next frame only if it is a reply. This is cheaper than [`next`](Self::next).
    #[inline(always)]
    pub fn next_reply(&mut self) -> Option<Reply<'a>> {
        let (frame, rest) = self.0.split_at_checked(frame_bytes(self.0)?)?;
        let reply = Reply::decode(frame).filter(|_| frame[LENGTH_BYTES] == REPLY)?;
        self.0 = rest;
        Some(reply)
    }

    /// Takes the next frame. `None` if there is none, or it is no message of this kind.
    pub fn next_message<M: Message>(&mut self) -> Option<M> {
        self.next()?.ok()?.message()
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = Result<Frame<'a>, FrameError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let bytes = std::mem::take(&mut self.0);
        if bytes.is_empty() {
            return None;
        }
        let decoded = frame_bytes(bytes).and_then(|size| {
            let (frame, rest) = bytes.split_at_checked(size)?;
            let frame = match *frame.get(LENGTH_BYTES)? {
                kind if matches!(kind & KIND_MASK, REQUEST | TOKEN_REQUEST | PLAIN_REQUEST) => {
                    Frame::Request(RequestFrame::split(frame)?.0.decode())
                }
                REPLY => Frame::Reply(Reply::decode(frame)?),
                kind if kind & KIND_MASK == MESSAGE => Frame::Message(Encoded {
                    kind: kind >> KIND_BITS,
                    body: &frame[LENGTH_BYTES + 1..],
                }),
                _ => return None,
            };
            self.0 = rest;
            Some(frame)
        });
        Some(decoded.ok_or(FrameError::Malformed))
    }
}
