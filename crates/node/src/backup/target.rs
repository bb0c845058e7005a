//! The cluster that a restore fills, and the steps by which the coordinator closes it and opens it again.
//!
//! Effects go in batches, on a session for each shard, so the shards apply theirs side by side while
//! the next are made. Commands go on one more session, and each is waited for.

use std::io;
use std::time::Duration;

use tidemark_client::{Answer, Call, Completion, Failure, Mode, Options, Reactor};
use tidemark_command::chain::Step;
use tidemark_command::reply::{Item, Malformed, Reader};
use tidemark_command::{Database, Reply, encode_command, shard_of};
use tidemark_dpr::{ChainNumber, ClusterId, NodeId, Session, SessionId, ShardId, Time, WallTime};
use tidemark_proto::{Point, Restore, RestoreId, RestoreStep, Trust, View};
use tidemark_store::{ExportedKey, Store};
use tidemark_worker::import::{Once, Piece, encode_step};

use super::BackupError;
use crate::Cluster;
use crate::admin::{Admin, AdminError};

/// A shard is sent its effects once they come to this much. The last may be of any size.
pub(super) const BATCH_BYTES: usize = 128 << 10;
/// The most that one request carries.
const PIECE_BYTES: usize = 1 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(60);
/// A coordinator may agree to a step and die before it has recorded it.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Why a restore cannot go on.
#[derive(Debug, thiserror::Error)]
pub(super) enum Stop {
    #[error("the workers do not hear from the coordinator")]
    Unannounced,
    #[error("another restore has begun, or a shard was given up")]
    Replaced,
    #[error("the cluster has gone back, and lost some of what was written")]
    WentBack,
    #[error("what its follower has saved in the standby cannot be read")]
    Notes,
    #[error("shard {0} answered {1}")]
    Refused(ShardId, String),
    #[error("the backup lacks the receipts of chain {1} of shard {0}")]
    Unsettled(ShardId, ChainNumber),
    #[error(transparent)]
    Request(#[from] Failure),
    #[error(transparent)]
    Reply(#[from] Malformed),
    #[error(transparent)]
    Admin(#[from] AdminError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The effects on their way to one shard.
struct Lane {
    session: Session,
    /// The next batch.
    queued: Vec<u8>,
    in_flight: Option<Batch>,
    /// To a command that every shard was sent.
    answer: Option<Answer>,
}

struct Batch {
    id: u64,
    effects: Vec<u8>,
    /// Where the piece that is in flight begins.
    offset: usize,
}

pub(super) struct Target {
    /// A piece of a batch is tagged with its shard.
    reactor: Reactor<Option<ShardId>>,
    admin: Admin,
    /// Without one it is an ordinary client.
    id: Option<RestoreId>,
    session: Session,
    shards: usize,
    lanes: Vec<Lane>,
    /// Where the cluster had got to at the last commit. The lanes' sessions do not outlast one.
    committed: Option<Point>,
    /// Effects that a shard gets again as soon as it has been emptied.
    pub kept: Option<(ShardId, Vec<u8>)>,
}

fn new_session() -> Session {
    Session::new(SessionId(rand::random()))
}

impl Target {
    pub fn connect(cluster: &Cluster, id: Option<RestoreId>) -> Result<Target, BackupError> {
        let (seeds, security) = (cluster.seeds(NodeId(0)), cluster.security());
        let options = Options { seeds, source_ip: None, security };
        let mut reactor = Reactor::connecting_as(Trust::Peer, &options)?;
        id.into_iter().for_each(|id| reactor.core().restore_as(id));
        reactor.wait_for_view(CONNECT_TIMEOUT)?;
        let view = reactor.core().view().expect("it has just come");
        if cluster.roll.cluster.is_some_and(|expected| expected != view.cluster) {
            return Err(BackupError::OtherCluster);
        }
        let shards = view.settings.shards;
        // A cluster that has just started opens in a moment, unless its archive is away.
        let give_up_at = reactor.now().time + CONNECT_TIMEOUT;
        let is_starting = |view: &View| view.closed_by().is_some_and(RestoreId::awaits_archive);
        while reactor.core().view().is_some_and(is_starting) {
            if reactor.now().time >= give_up_at {
                return Err(BackupError::NotServing("it has yet to read its archive".into()));
            }
            reactor.turn(Some(ASK_AGAIN_AFTER))?;
        }
        let lane =
            |_| Lane { session: new_session(), queued: Vec::new(), in_flight: None, answer: None };
        let (admin, lanes) = (Admin::new(cluster), (0..shards).map(lane).collect());
        Ok(Target {
            reactor,
            admin,
            id,
            session: new_session(),
            shards,
            lanes,
            committed: None,
            kept: None,
        })
    }

    pub fn view(&mut self) -> &View {
        self.reactor.core().view().expect("it connected with one")
    }

    pub fn restore(&mut self) -> Option<Restore> {
        self.view().restore.clone()
    }

    /// Closes the cluster, and leaves it empty. If a client has just written to it, opens it again
    /// and returns false.
    pub fn claim(&mut self) -> Result<bool, Stop> {
        self.step(RestoreStep::Close)?;
        if self.restore().is_some_and(|restore| restore.is_filling) {
            return self.empty(&self.all_shards()).map(|()| true);
        }
        let is_empty = self.is_empty()?;
        // It may be empty only by a deletion that a rollback could still undo.
        self.commit()?;
        self.step(if is_empty { RestoreStep::Fill } else { RestoreStep::Open })?;
        Ok(is_empty)
    }

    /// Tells the leader that the restore is at work. A sign that is lost shows only in the status.
    pub fn give_sign_of_work(&self) {
        let (admin, id) = (self.admin.clone(), self.id());
        std::thread::spawn(move || admin.restore(id, RestoreStep::Fill));
    }

    /// Commits what was written, and opens the cluster.
    pub fn finish(&mut self) -> Result<(), BackupError> {
        self.commit().map_err(BackupError::partial)?;
        self.step(RestoreStep::Open).map_err(|stop| BackupError::MayBeOpen(stop.to_string()))
    }

    /// Deletes what was written, and opens the cluster.
    pub fn give_up(&mut self) -> Result<(), Stop> {
        self.empty(&self.all_shards())?;
        self.commit()?;
        self.step(RestoreStep::Open)
    }

    /// Returns once the view shows the step, so it is durable.
    pub fn step(&mut self, step: RestoreStep) -> Result<(), Stop> {
        let id = self.id();
        let is_opening = matches!(step, RestoreStep::Open);
        let is_taken = |view: &View| match step {
            RestoreStep::Close | RestoreStep::CloseFor(_) => {
                view.restore.as_ref().is_some_and(|it| it.id == id)
            }
            RestoreStep::Fill => {
                view.restore.as_ref().is_some_and(|it| it.id == id && it.is_filling)
            }
            RestoreStep::Open => view.restored == Some(id),
        };
        let (mut ask_at, give_up) = (self.reactor.now().time, self.reactor.now().time + TIMEOUT);
        let mut trouble = Stop::Unannounced;
        while !is_taken(self.view()) {
            let now = self.reactor.now().time;
            if now >= give_up {
                return Err(trouble);
            } else if is_opening && self.restore().is_none_or(|it| it.id != id) {
                return Err(Stop::Replaced);
            } else if now >= ask_at {
                match self.admin.restore(id, step.clone()) {
                    // It may have been obeyed, and clients may be writing. Only the view can tell.
                    Err(error) if is_opening => trouble = error.into(),
                    asked => asked?,
                }
                ask_at = self.reactor.now().time + ASK_AGAIN_AFTER;
            }
            self.reactor.turn(Some((ask_at - now).min(ASK_AGAIN_AFTER)))?;
        }
        Ok(())
    }

    /// Functions count too, since a backup's would replace them.
    pub fn is_empty(&mut self) -> Result<bool, Stop> {
        let mut answers = self.on_every_shard(&[b"DBSIZE"])?;
        answers.extend(self.on_every_shard(&[b"FUNCTION", b"LIST"])?);
        for (database, slot) in Database::all().filter_map(|it| Some((it, it.slot()?))) {
            let mut command = Vec::new();
            database.write_prefix(&mut command);
            encode_command(&mut command, &[b"DBSIZE"]);
            answers.push(self.run(shard_of(slot, self.shards), &command)?);
        }
        let mut sizes = answers.iter().map(|answer| Reader::new(&answer.replies).next());
        Ok(sizes.all(|size| matches!(size, Ok(Item::Int(0) | Item::Array(0)))))
    }

    pub fn on_every_shard(&mut self, words: &[&[u8]]) -> Result<Vec<Answer>, Stop> {
        let (mut commands, shards) = (Vec::new(), self.shards);
        encode_command(&mut commands, words);
        self.flush()?;
        for shard in ShardId::all(self.shards) {
            self.submit(self.lanes[shard.index()].session.clone(), shard, &commands, Some(shard));
        }
        let answer = |lane: usize| loop {
            match self.lanes[lane].answer.take() {
                Some(answer) => return Ok(answer),
                None => self.next_answer()?,
            };
        };
        (0..shards).map(answer).collect()
    }

    /// Deletes the keys of these shards. If they are all, the scripts go too, and the functions are to be replaced.
    pub fn empty(&mut self, shards: &[ShardId]) -> Result<(), Stop> {
        if shards.len() == self.shards {
            self.on_every_shard(&[b"SCRIPT", b"FLUSH"])?;
        }
        for &shard in shards {
            self.call(shard, &[b"FLUSHALL"])?;
            if let Some((_, mut effects)) = self.kept.clone().filter(|it| it.0 == shard) {
                self.write_effects(shard, &mut effects)?;
                self.flush()?;
            }
        }
        Ok(())
    }

    pub fn id(&self) -> RestoreId {
        self.id.expect("only a restore has one")
    }

    pub fn cluster(&mut self) -> ClusterId {
        self.view().cluster
    }

    pub fn shards(&self) -> usize {
        self.shards
    }

    pub fn all_shards(&self) -> Vec<ShardId> {
        ShardId::all(self.shards).collect()
    }

    pub fn serving_shards(&mut self) -> Vec<ShardId> {
        let layout = &self.view().layout;
        ShardId::all(layout.shards.len()).filter(|&shard| layout.route(shard).is_some()).collect()
    }

    pub fn call(&mut self, shard: ShardId, words: &[&[u8]]) -> Result<Reply, Stop> {
        let mut command = Vec::new();
        encode_command(&mut command, words);
        match Reply::decode(&self.run(shard, &command)?.replies)?.0 {
            Reply::Error(why) => Err(Stop::Refused(shard, why)),
            reply => Ok(reply),
        }
    }

    /// Sends the clients' keys of one of the backup's shards, in the slots that are wanted. Returns how many.
    pub fn write_keys(
        &mut self,
        store: &Store,
        is_wanted: impl Fn(u16) -> bool,
    ) -> Result<usize, Stop> {
        let mut count = 0;
        for key in store.export().filter(|it| !it.database().is_internal() && is_wanted(it.slot()))
        {
            self.write(key)?;
            count += 1;
        }
        self.flush().map(|()| count)
    }

    fn write(&mut self, mut key: ExportedKey) -> Result<(), Stop> {
        let shard = shard_of(key.slot(), self.shards);
        let mut is_written = false;
        while !is_written {
            let queued = &mut self.lanes[shard.index()].queued;
            is_written = key.write(queued, BATCH_BYTES);
            if queued.len() >= BATCH_BYTES {
                self.send(shard)?;
            }
        }
        Ok(())
    }

    /// Takes effects for one shard, and leaves their buffer empty.
    pub fn write_effects(&mut self, shard: ShardId, effects: &mut Vec<u8>) -> Result<(), Stop> {
        let queued = &mut self.lanes[shard.index()].queued;
        queued.append(effects);
        if queued.len() >= BATCH_BYTES { self.send(shard) } else { Ok(()) }
    }

    /// Returns once every shard has applied all that is queued.
    pub fn flush(&mut self) -> Result<(), Stop> {
        ShardId::all(self.shards).try_for_each(|shard| self.send(shard))?;
        ShardId::all(self.shards).try_for_each(|shard| self.wait_for_lane(shard))
    }

    fn send(&mut self, shard: ShardId) -> Result<(), Stop> {
        if self.lanes[shard.index()].queued.is_empty() {
            return Ok(());
        }
        self.wait_for_lane(shard)?;
        let effects = std::mem::take(&mut self.lanes[shard.index()].queued);
        self.send_piece(shard, Batch { id: rand::random(), effects, offset: 0 });
        // So that it leaves now.
        Ok(self.reactor.turn(Some(Duration::ZERO)).map(drop)?)
    }

    fn wait_for_lane(&mut self, shard: ShardId) -> Result<(), Stop> {
        while self.lanes[shard.index()].in_flight.is_some() {
            self.next_answer()?;
        }
        Ok(())
    }

    fn send_piece(&mut self, shard: ShardId, batch: Batch) {
        let (offset, batch_bytes) = (batch.offset, batch.effects.len());
        let bytes = &batch.effects[offset..batch_bytes.min(offset + PIECE_BYTES)];
        let piece = Piece { batch: batch.id, offset, batch_bytes, bytes }.encode();
        self.submit(self.lanes[shard.index()].session.clone(), shard, &piece, Some(shard));
        self.lanes[shard.index()].in_flight = Some(batch);
    }

    fn piece_answered(&mut self, shard: ShardId, answer: &Answer) -> Result<(), Stop> {
        let mut batch = self.lanes[shard.index()].in_flight.take().expect("it was sent");
        batch.offset = match Reply::decode(&answer.replies)?.0 {
            reply if reply == Piece::TAKEN => batch.offset + PIECE_BYTES,
            reply if reply == Piece::START_AGAIN => 0,
            reply => return Err(Stop::Refused(shard, format!("{reply:?}"))),
        };
        if batch.offset < batch.effects.len() {
            self.send_piece(shard, batch);
        }
        Ok(())
    }

    /// Runs a step of a chain, and gives its result.
    pub fn run_step(
        &mut self,
        step: Step,
        opened_at: Option<WallTime>,
        once: Option<Once>,
    ) -> Result<Vec<u8>, Stop> {
        let request = encode_step(step, opened_at, once);
        let mut result = self.run(shard_of(step.slot(), self.shards), &request)?.replies.into_vec();
        // Another run of the command has ended every chain, and deleted the results.
        if once.is_some() && result.pop() != Some(1) {
            return Err(Stop::Replaced);
        }
        Ok(result)
    }

    pub fn uptime(&mut self) -> Duration {
        self.view().uptime.time() - Time(0)
    }

    /// Runs one operation.
    fn run(&mut self, shard: ShardId, commands: &[u8]) -> Result<Answer, Stop> {
        self.submit(self.session.clone(), shard, commands, None);
        let (session, answer) = self.complete()?;
        self.session = session;
        Ok(answer)
    }

    fn submit(&mut self, session: Session, shard: ShardId, commands: &[u8], tag: Option<ShardId>) {
        let (now, deadline) = (self.reactor.now(), self.deadline());
        let call = Call { shard, commands, operations: 1, mode: Mode::Native, deadline };
        self.reactor.core().submit(now, session, call, tag);
    }

    /// Of every session. Nothing may be in flight.
    pub fn commit(&mut self) -> Result<(), Stop> {
        self.session = self.wait_for_commit(self.session.clone())?;
        for lane in 0..self.shards {
            // A standby's lane may then be idle for longer than a session lasts.
            let session = std::mem::replace(&mut self.lanes[lane].session, new_session());
            self.wait_for_commit(session)?;
        }
        self.committed = Some(self.view().point());
        Ok(())
    }

    fn wait_for_commit(&mut self, session: Session) -> Result<Session, Stop> {
        let (now, deadline) = (self.reactor.now(), self.deadline());
        self.reactor.core().wait_committed(now, session, deadline, None);
        self.complete().map(|(session, _)| session)
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.reactor.now().time + TIMEOUT)
    }

    fn complete(&mut self) -> Result<(Session, Answer), Stop> {
        loop {
            if let Some(completed) = self.next_answer()? {
                return Ok(completed);
            }
        }
    }

    /// Waits for any request, and gives its answer unless it was a lane's.
    fn next_answer(&mut self) -> Result<Option<(Session, Answer)>, Stop> {
        loop {
            if self.restore().map(|restore| restore.id) != self.id {
                return Err(Stop::Replaced);
            } else if self.committed.is_some_and(|point| self.reactor.core().lacks(point)) {
                return Err(Stop::WentBack);
            }
            if let Some(Completion { session, tag, result }) = self.reactor.core().poll_completion()
            {
                let Some(shard) = tag else { return Ok(Some((session, result?))) };
                self.lanes[shard.index()].session = session;
                if self.lanes[shard.index()].in_flight.is_none() {
                    self.lanes[shard.index()].answer = Some(result?);
                    return Ok(None);
                }
                return self.piece_answered(shard, &result?).map(|()| None);
            }
            self.reactor.turn(None)?;
        }
    }
}
