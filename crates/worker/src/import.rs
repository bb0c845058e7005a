//! How a restore's keys reach a shard: as batches of effects, each in as many pieces as it takes.
//!
//! Commands could not carry them all. A key may be renamed, so its name and one of its elements
//! may each be nearly as long as a whole request.
//!
//! A piece is a write like any other, with a version and a receipt, so it is taken only once.

use tidemark_command::chain::{Role, Step};
use tidemark_command::{Command, Reply, encode_command};
use tidemark_dpr::WallTime;
use tidemark_proto::{put_step, take_step};
use tidemark_store::{Changes, Store};

/// No command starts with these, with or without the prefix that names its database.
const MARK: [u8; 2] = [0, 0];
const STEP_MARK: [u8; 2] = [0, 0xC1];

/// How much memory a restore may fill on a worker with this limit. The backup of a cluster that was
/// full must fit a like one, where the same keys can take more room: trees are packed differently,
/// and the large value that crossed the limit may not come last.
pub(super) fn memory_limit(limit_bytes: usize) -> usize {
    limit_bytes.saturating_add(limit_bytes / 4 + (128 << 20))
}

/// What one request of a restore holds in place of commands.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    /// Tells one batch from another.
    pub batch: u64,
    pub offset: usize,
    pub batch_bytes: usize,
    pub bytes: &'a [u8],
}

impl<'a> Piece<'a> {
    /// The reply if the shard has taken the piece.
    pub const TAKEN: Reply = Reply::Int(1);
    /// The reply if it lacks the pieces before this one, as it does after it has moved.
    pub const START_AGAIN: Reply = Reply::Int(0);

    pub fn encode(&self) -> Vec<u8> {
        let head = [self.batch, self.offset as u64, self.batch_bytes as u64].map(u64::to_le_bytes);
        [&MARK, head.as_flattened(), self.bytes].concat()
    }

    pub fn decode(request: &'a [u8]) -> Option<Self> {
        let mut bytes = request.strip_prefix(&MARK)?;
        let mut number = || Some(u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?));
        let (batch, offset, batch_bytes) = (number()?, number()? as usize, number()? as usize);
        Some(Piece { batch, offset, batch_bytes, bytes })
    }
}

/// Where a shard keeps a step's result, so that the next run of an interrupted command gets that, and the
/// step runs once. The reply has one more byte: 1 after a result, and 0 if the key `permit` is absent.
#[derive(Clone, Copy)]
pub struct Once<'a> {
    pub permit: &'a [u8],
    /// A hash, with a field for each step.
    pub results: &'a [u8],
    pub number: u64,
}

impl Once<'_> {
    /// Says whether `out` has its reply, so that the step must not run.
    pub(super) fn recall(self, mut call: impl FnMut(&[&[u8]]) -> Reply, out: &mut Vec<u8>) -> bool {
        if call(&[b"EXISTS", self.permit]) != Reply::Int(1) {
            Reply::Int(0).encode(out);
            out.push(0);
        } else if let Reply::Bulk(result) =
            call(&[b"HGET", self.results, &self.number.to_le_bytes()])
        {
            out.extend(result);
            out.push(1);
        } else {
            return false;
        }
        true
    }

    /// The step's result is in `out`, from `start` on.
    pub(super) fn keep(
        self,
        mut call: impl FnMut(&[&[u8]]) -> Reply,
        out: &mut Vec<u8>,
        start: usize,
    ) {
        call(&[b"HSET", self.results, &self.number.to_le_bytes(), &out[start..]]);
        out.push(1);
    }
}

pub(super) fn call(
    store: &mut Store,
    changes: &mut Changes,
    at: WallTime,
    words: &[&[u8]],
) -> Reply {
    let (mut command, mut reply) = (Vec::new(), Vec::new());
    encode_command(&mut command, words);
    store.execute(Command::parse(&command).expect("that is a command").0, at, changes, &mut reply);
    Reply::decode(&reply).expect("the store wrote it").0
}

/// The request with which a restore runs one step of a chain that its backup left unfinished. It is
/// a write with an ordinary receipt, and its reply is the step's result. It runs as at `opened_at`, since
/// the keys that its chain's check found may have expired by now. A closing has none, and runs by its shard's clock.
pub fn encode_step(
    Step { command, role }: Step,
    opened_at: Option<WallTime>,
    once: Option<Once>,
) -> Vec<u8> {
    let mut request = STEP_MARK.to_vec();
    let once = once.map(|it| (it.permit, it.results, it.number));
    put_step(&(role, opened_at, once), &mut request);
    request.extend_from_slice(command.as_bytes());
    request
}

pub(crate) fn decode_step(
    request: &[u8],
) -> Option<(Step<'_>, Option<WallTime>, Option<Once<'_>>)> {
    let mut bytes = request.strip_prefix(&STEP_MARK)?;
    let (role, opened_at, once): (Role, _, Option<_>) = take_step(&mut bytes)?;
    let once = once.map(|(permit, results, number)| Once { permit, results, number });
    Some((Step { command: Command::parse(bytes).ok()?.0, role }, opened_at, once))
}

/// Whether only a restore may send this.
pub(crate) fn is_import(request: &[u8]) -> bool {
    Piece::decode(request).is_some() || decode_step(request).is_some()
}

/// The pieces so far of the batch that a shard is being sent.
#[derive(Default)]
pub(super) struct Import {
    batch: u64,
    effects: Vec<u8>,
}

impl Import {
    /// Applies the batch once it is whole.
    pub fn take(&mut self, piece: Piece, store: &mut Store, changes: &mut Changes) -> Reply {
        if piece.offset == 0 {
            (self.batch, self.effects) = (piece.batch, Vec::new());
        } else if (piece.batch, piece.offset) != (self.batch, self.effects.len()) {
            return Piece::START_AGAIN;
        }
        self.effects.extend_from_slice(piece.bytes);
        if self.effects.len() < piece.batch_bytes {
            return Piece::TAKEN;
        }
        match store.import(&std::mem::take(&mut self.effects), changes) {
            Ok(()) => Piece::TAKEN,
            Err(error) => Reply::Error(format!("ERR {error}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_applied_only_if_its_own_pieces_came_in_order() {
        let (mut source, mut changes, mut command) = (Store::new(0), Changes::default(), vec![]);
        encode_command(&mut command, &[b"set", b"key", b"value"]);
        source.execute(Command::parse(&command).unwrap().0, WallTime(0), &mut changes, &mut vec![]);
        let effects = changes.seal().0;

        let (mut import, mut store) = (Import::default(), Store::new(1));
        let mut send = |batch, offset: usize| {
            let bytes = &effects[offset..effects.len().min(offset + 4)];
            let request = Piece { batch, offset, batch_bytes: effects.len(), bytes }.encode();
            let reply = import.take(Piece::decode(&request).unwrap(), &mut store, &mut changes);
            (reply == Piece::TAKEN, store.digest() == source.digest())
        };
        assert_eq!(send(1, 4), (false, false), "the shard has just moved here");
        assert_eq!([send(1, 0), send(1, 8)], [(true, false), (false, false)]);
        assert_eq!(send(2, 4), (false, false), "it is of another batch");
        assert_eq!([send(1, 4), send(1, 4)], [(true, false), (false, false)]);
        assert_eq!(send(1, 8), (true, true));
    }
}
