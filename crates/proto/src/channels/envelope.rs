//! What the two ends of a trunk say to each other.
//!
//! An envelope is a frame whose body is a channel's number and a payload. A forwarder changes the
//! number and never reads the payload, so nothing in one channel can be taken for another's.

use std::time::Duration;

use tidemark_dpr::Incarnation;

use crate::Trust;
use crate::frame::{ENVELOPE, KIND_BITS, KIND_MASK, LENGTH_BYTES, frame_bytes};

/// The kind and the number.
const HEAD_BYTES: usize = 3;
/// More frames than this go in several envelopes, since none is read until its envelope is whole.
const MAX_RUN_BYTES: usize = 15 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Envelope<'a> {
    /// First on a trunk, from the end that dialled.
    Begin {
        is_gathered: bool,
    },
    /// The channel ends at the receiver. Its far end is trusted no more than this.
    Open {
        trust: Trust,
    },
    /// The channel is to be passed on to this process.
    Forward(Incarnation),
    /// Whole frames.
    Data(&'a [u8]),
    /// The same, and other channels may be given them by `Again`.
    Shared(&'a [u8]),
    Again,
    /// This many more bytes of data have been taken.
    Credit(usize),
    /// Each end says it once. The number is then free.
    Close,
    Ping,
    /// With the gap between its sender's rounds.
    Pong(Duration),
}

impl<'a> Envelope<'a> {
    #[inline(always)]
    pub fn encode(self, number: u16, out: &mut Vec<u8>) {
        let mut put = |code: u8, payload: &[u8]| {
            let [a, b, c, d] = ((HEAD_BYTES + payload.len()) as u32).to_le_bytes();
            let [e, f] = number.to_le_bytes();
            out.extend_from_slice(&[a, b, c, d, code << KIND_BITS | ENVELOPE, e, f]);
            out.extend_from_slice(payload);
        };
        match self {
            Envelope::Data(frames) => put(0, frames),
            Envelope::Begin { is_gathered } => put(1, &[is_gathered.into()]),
            Envelope::Open { trust } => {
                put(2, &[(trust == Trust::Peer).into()]);
            }
            Envelope::Forward(to) => put(3, &to.0.to_le_bytes()),
            Envelope::Shared(frames) => put(4, frames),
            Envelope::Again => put(5, &[]),
            Envelope::Credit(bytes) => put(6, &(bytes as u64).to_le_bytes()),
            Envelope::Close => put(7, &[]),
            Envelope::Ping => put(8, &[]),
            Envelope::Pong(gap) => put(9, &(gap.as_micros() as u32).to_le_bytes()),
        }
    }

    /// `None` if the frame is not a sound envelope.
    #[inline(always)]
    pub fn decode(frame: &'a [u8]) -> Option<(u16, Envelope<'a>)> {
        let (&[.., kind, low, high], payload) =
            frame.split_first_chunk::<{ LENGTH_BYTES + HEAD_BYTES }>()?;
        let envelope = match (kind >> KIND_BITS, payload) {
            _ if kind & KIND_MASK != ENVELOPE => return None,
            (0, frames) => Envelope::Data(frames),
            (1, &[is_gathered]) => Envelope::Begin { is_gathered: is_gathered == 1 },
            (2, &[is_peer]) => {
                Envelope::Open { trust: if is_peer == 1 { Trust::Peer } else { Trust::Client } }
            }
            (3, to) => Envelope::Forward(Incarnation(u64::from_le_bytes(to.try_into().ok()?))),
            (4, frames) => Envelope::Shared(frames),
            (5, []) => Envelope::Again,
            (6, bytes) => Envelope::Credit(u64::from_le_bytes(bytes.try_into().ok()?) as usize),
            (7, []) => Envelope::Close,
            (8, []) => Envelope::Ping,
            (9, gap_us) => Envelope::Pong(Duration::from_micros(
                u32::from_le_bytes(gap_us.try_into().ok()?).into(),
            )),
            _ => return None,
        };
        Some((u16::from_le_bytes([low, high]), envelope))
    }
}

#[inline(always)]
pub(super) fn begins_with_envelope(bytes: &[u8]) -> bool {
    bytes.get(LENGTH_BYTES).is_some_and(|kind| kind & KIND_MASK == ENVELOPE)
}

/// Takes the first frame, or everything if that is cut short.
#[inline(always)]
pub(super) fn take_frame<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let frame;
    (frame, *bytes) = bytes.split_at(frame_bytes(bytes).unwrap_or(usize::MAX).min(bytes.len()));
    frame
}

/// Takes the frames for one envelope: at least one, however large.
#[inline(always)]
pub(super) fn take_run<'a>(frames: &mut &'a [u8]) -> &'a [u8] {
    let all = *frames;
    if all.len() <= MAX_RUN_BYTES {
        return std::mem::take(frames);
    }
    take_frame(frames);
    while frame_bytes(frames).is_some_and(|next| all.len() - frames.len() + next <= MAX_RUN_BYTES) {
        take_frame(frames);
    }
    &all[..all.len() - frames.len()]
}
