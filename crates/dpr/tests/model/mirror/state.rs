//! A small cluster with mirrors, and what each of its processes can do.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_dpr::probe::planted;
use tidemark_dpr::*;

const NOW: Time = Time(0);

/// A write. A session that has lost one runs the same index again, as another write.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Op(u8);

impl Op {
    /// Set in a log that has the write and lacks its receipt.
    const TORN: u8 = 0x80;

    fn new(player: usize, index: usize, losses: usize) -> Op {
        Op((player << 5 | index << 2 | losses) as u8)
    }

    /// Its player, its index, and how many losses the player had acknowledged.
    pub fn parts(self) -> [usize; 3] {
        [self.0 >> 5 & 3, self.0 >> 2 & 7, self.0 & 3].map(usize::from)
    }
}

/// A position spells out the writes before it.
fn append(Position { offset, checksum }: Position, op: Op) -> Position {
    Position { offset: offset + 1, checksum: checksum | u64::from(op.0) << (8 * offset) }
}

pub fn writes(log: Position) -> impl Iterator<Item = Op> + Clone {
    (0..log.offset).map(move |index| Op((log.checksum >> (8 * index)) as u8 & !Op::TORN))
}

fn has_receipt(log: Position, op: Op) -> bool {
    log.checksum.to_le_bytes()[..log.offset as usize].contains(&op.0)
}

/// A piece of a stream, on its way to the mirror.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Piece {
    pub stream: MirrorStream,
    after: Seq,
    pub through: Seq,
    /// Where the log ended before it. A mirror reads that only from a stream's first piece.
    base: Position,
    write: Option<Op>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Owner {
    pub worldline: WorldLine,
    epoch: Epoch,
    pub versions: Versions<()>,
    log: Position,
    source: Option<Source>,
    /// The stream that its view records.
    sees: Option<MirrorStream>,
    is_flushing: bool,
    pub is_adopted: bool,
}

/// All that there is for one shard: its owner, its mirror, and what the leader has stored.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Shard {
    pub owner: Owner,
    /// What the receipts say, by the offset of their writes.
    ran_at: Vec<Seq>,
    pub in_flight: Vec<Piece>,
    mirror: Mirror<Position>,
    mirror_process: Incarnation,
    epoch: Epoch,
    pub recorded: Option<MirrorStream>,
}

impl Shard {
    fn publish<T>(&mut self, write: Option<Op>, count: impl FnOnce(&mut Source) -> T) {
        let Some(source) = &mut self.owner.source else { return };
        let (stream, after) = (source.stream(), source.published());
        count(source);
        let piece =
            Piece { stream, after, through: source.published(), base: self.owner.log, write };
        self.in_flight.extend((piece.through != after).then_some(piece));
    }

    fn advance_to(&mut self, floor: Version) {
        let (open, position) = (self.owner.versions.open(), self.owner.log);
        if self.owner.versions.is_used() && floor > open {
            self.publish(None, |source| source.publish_seal(open));
        }
        self.owner.versions.advance_to(floor, NOW, || Checkpoint { position, bytes: 0, undo: () });
    }

    pub fn seal(&mut self) {
        self.advance_to(self.owner.versions.newest_used().next());
    }

    pub fn begin_stream(&mut self) {
        if !planted("a stream begins inside a version") {
            self.seal();
        }
        let Owner { worldline, epoch, ref source, .. } = self.owner;
        let number = source.as_ref().map_or(0, |it| it.stream().number + 1);
        let stream = MirrorStream { worldline, epoch, number, mirror: self.mirror_process };
        self.owner.source = Some(Source::new(stream, &self.owner.versions));
    }

    pub fn has_new_stream(&self) -> bool {
        self.fed().is_some() && self.fed() != self.recorded
    }

    pub fn fed(&self) -> Option<MirrorStream> {
        self.owner.source.as_ref().map(Source::stream)
    }

    /// Runs a first attempt or a repeat. Gives what the reply names, and the log as it saw it.
    fn run(&mut self, write: Option<Op>, after: Option<Edge>) -> (Seq, Position) {
        self.advance_to(after.map_or(Version(0), |edge| edge.version));
        let open = self.owner.versions.open();
        self.owner.versions.record(after, NOW);
        let new = write.filter(|&op| !has_receipt(self.owner.log, op));
        if new == write {
            self.owner.source.iter_mut().for_each(Source::note_operation);
        }
        let streamed = self.owner.source.as_ref().map(|it| it.seq_of_reply(open, new.is_some()));
        let seq = streamed.unwrap_or(Seq { version: open, part: Part::ANY });
        self.publish(new, |source| source.publish_part(open, new.is_some()));
        if let Some(op) = new {
            self.ran_at.truncate(self.owner.log.offset as usize);
            self.ran_at.push(seq);
            self.owner.log = append(self.owner.log, op);
        } else if let Some(offset) = writes(self.owner.log).position(|op| Some(op) == write) {
            let seen = writes(self.owner.log).take(offset + 1).fold(Position::default(), append);
            let is_newest = planted("a repeat names the newest part");
            return (if is_newest { seq } else { self.ran_at[offset] }, seen);
        }
        (seq, self.owner.log)
    }

    /// Its successor has the tail, and no stream.
    pub fn kill(&mut self, has_replied: bool) {
        if planted("stream before publishing") && !has_replied && self.owner.versions.is_used() {
            self.owner.log = self.owner.versions.committed_position();
        }
        (self.owner.source, self.owner.is_adopted) = (None, true);
        self.seal();
        self.owner.versions.report_again();
    }

    pub fn restart_mirror(&mut self) {
        self.mirror_process.0 += 1;
        self.mirror = Mirror::new(self.mirror_process);
    }
}

/// The truth about a reply, which no rule reads.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Answer {
    pub at: RanAt,
    pub seen: Position,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Player {
    pub session: Session,
    pub answers: Vec<Answer>,
    /// How many answers each of its losses left.
    pub kept: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    pub shards: Vec<Shard>,
    pub players: Vec<Player>,
    /// What owners have passed on. A session may hear of it at any later time, or never.
    mirrored: BTreeMap<(WorldLine, ShardId), Seq>,
    pub finder: CutFinder,
    pub frontier: Frontier,
    highest: Version,
    pub failed: BTreeSet<ShardId>,
    flushed: BTreeSet<ShardId>,
    /// Whether a read was in its world-line's cut as it ran. It may then have missed a later owner's writes.
    pub has_premature_commit: bool,
    /// Whether an owner begins a stream before it runs anything in a new epoch or world-line.
    streams_at_once: bool,
}

impl State {
    pub fn new(shards: usize, players: usize, streams_at_once: bool) -> State {
        let player = Player { session: Session::new(SessionId(1)), answers: vec![], kept: vec![] };
        let mut state = State {
            shards: vec![],
            players: vec![player; players],
            mirrored: BTreeMap::new(),
            finder: CutFinder::new(Cut::zero(shards), vec![Position::default(); shards]),
            frontier: Frontier::new(shards),
            highest: Version(1),
            failed: BTreeSet::new(),
            flushed: BTreeSet::new(),
            has_premature_commit: false,
            streams_at_once,
        };
        let shard = |id| Shard {
            owner: state.load(id, Epoch(0)),
            ran_at: vec![],
            in_flight: vec![],
            mirror: Mirror::new(Incarnation(0)),
            mirror_process: Incarnation(0),
            epoch: Epoch(0),
            recorded: None,
        };
        state.shards = ShardId::all(shards).map(shard).collect();
        state
    }

    pub fn ids(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        ShardId::all(self.frontier.cut.shards())
    }

    pub fn shard(&mut self, id: ShardId) -> &mut Shard {
        &mut self.shards[id.index()]
    }

    fn load(&self, id: ShardId, epoch: Epoch) -> Owner {
        let (Frontier { worldline, cut, .. }, log) =
            (&self.frontier, self.finder.positions()[id.index()]);
        let (worldline, versions) = (*worldline, Versions::new(id, cut.shards(), cut[id], log));
        Owner {
            worldline,
            epoch,
            versions,
            log,
            source: None,
            sees: None,
            is_flushing: false,
            is_adopted: false,
        }
    }

    pub fn is_current(&self, id: ShardId) -> bool {
        let Shard { owner, epoch, .. } = &self.shards[id.index()];
        (owner.worldline, owner.epoch) == (self.frontier.worldline, *epoch)
    }

    /// What a player would hear is committed.
    pub fn committed(&self, player: &Player) -> usize {
        let mut session = player.session.clone();
        session.catch_up(&self.frontier);
        session.committed() as usize
    }

    /// Shows a session the view. A loss is told only once no owner can answer in its world-line.
    pub fn catch_up(&mut self, player: usize) -> Option<()> {
        let Player { session, answers, kept } = &mut self.players[player];
        match session.catch_up(&self.frontier) {
            Standing::Current => {}
            Standing::Lost(loss) => {
                answers.truncate(loss.kept as usize);
                kept.push(answers.len());
                session.acknowledge(loss.worldline, &self.frontier).unwrap();
            }
            Standing::Undecided | Standing::Expired => return None,
        }
        Some(())
    }

    pub fn hear_of_mirrors(&mut self, player: usize) {
        for (&(worldline, shard), &through) in &self.mirrored {
            self.players[player].session.note_mirrored(worldline, shard, through);
        }
    }

    pub fn request(
        &mut self,
        player: usize,
        (id, is_write): (ShardId, bool),
        is_answered: bool,
    ) -> Option<()> {
        let Player { session, answers, kept } = &mut self.players[player];
        let shard = &mut self.shards[id.index()];
        let Owner { worldline, is_flushing, is_adopted, .. } = shard.owner;
        (worldline == session.worldline() && !is_flushing && !is_adopted).then_some(())?;
        let write = is_write.then(|| Op::new(player, answers.len(), kept.len()));
        let (seq, seen) = shard.run(write, session.after());
        let cut = self.frontier.cut_of(worldline).filter(|_| !is_write && seq.part != Part::ANY);
        self.has_premature_commit |= cut.is_some_and(|cut| cut.reaches(id, seq));
        if is_answered {
            let at = RanAt::new(id, seq);
            session.record_in(at.edge(), at.part, 1, NOW);
            answers.push(Answer { at, seen });
        }
        Some(())
    }

    /// An owner hears the newest view. If its epoch has ended, the next owner takes its place.
    pub fn follow(&mut self, id: ShardId) {
        let (was_current, epoch) = (self.is_current(id), self.shards[id.index()].epoch);
        if self.shard(id).owner.epoch != epoch {
            self.shard(id).owner = self.load(id, epoch);
        }
        let (shard, frontier) = (&mut self.shards[id.index()], &self.frontier);
        if shard.owner.worldline != frontier.worldline {
            shard.owner.source = None;
            shard.seal();
            let Owner { worldline, versions, log, .. } = &mut shard.owner;
            let ended = frontier.cut_of(*worldline).unwrap();
            let is_undone = planted("a held shard undoes its version");
            versions.commit(if is_undone { ended[id] } else { frontier.cut[id] }, drop);
            versions.roll_back(drop);
            (*worldline, *log) = (frontier.worldline, versions.committed_position());
        }
        if !was_current && self.streams_at_once {
            shard.begin_stream();
        }
        shard.advance_to(self.highest);
        shard.owner.versions.commit(frontier.cut[id], drop);
        shard.owner.is_flushing = !self.failed.is_empty();
    }

    pub fn report(&mut self, id: ShardId) {
        let last = ShardId(self.shards.len() as u16 - 1);
        let Owner { versions, is_flushing, is_adopted, .. } = &mut self.shards[id.index()].owner;
        self.highest = self.highest.max(versions.open());
        if let Some(mut report) = versions.poll_report(|_| true) {
            if *is_adopted {
                report.deps = Deps::span(ShardId(0), last);
            }
            self.finder.report(id, report);
        }
        let is_all_reported = !versions.is_used() && versions.oldest_unpersisted().is_none();
        if *is_flushing && is_all_reported && !self.failed.is_empty() {
            self.flushed.insert(id);
        }
    }

    pub fn record_stream(&mut self, id: ShardId) -> Option<()> {
        let shard = &mut self.shards[id.index()];
        let source = shard.owner.source.as_ref()?;
        let is_recorded = self.finder.record_stream(id, source.stream(), source.begins_after());
        is_recorded.then(|| shard.recorded = Some(source.stream()))
    }

    /// What a mirror has received shows only when a session asks or the mirror is stopped, so pieces
    /// arrive only then. Gives `None` if there are none.
    pub fn deliver(&mut self, id: ShardId, stream: MirrorStream, through: Seq) -> Option<()> {
        let is_due = |piece: &mut Piece| piece.stream == stream && piece.through <= through;
        let due: Vec<Piece> = self.shard(id).in_flight.extract_if(.., is_due).collect();
        due.iter().for_each(|&piece| self.receive(id, piece));
        (!due.is_empty()).then_some(())
    }

    /// The acknowledgement is back at once, since a session may be as slow as it likes to use it.
    fn receive(&mut self, id: ShardId, Piece { stream, after, through, base, write }: Piece) {
        let shard = self.shard(id);
        let Some(log) = shard.mirror.receive(id, stream, after, through) else { return };
        let torn = if planted("offer half a record") { Op::TORN } else { 0 };
        let base = if after == Seq::default() { base } else { *log };
        *log = write.map_or(base, |op| append(base, Op(op.0 | torn)));
        shard.owner.source.iter_mut().for_each(|source| source.handle_ack(stream, through));
    }

    pub fn stop_mirror(&mut self, id: ShardId) -> Option<Offer> {
        let stream = self.shard(id).recorded?;
        let (through, &mut position) = self.shard(id).mirror.stop(id, stream)?;
        let is_short = planted("offer less than was acknowledged");
        Some(Offer { stream, through: if is_short { Seq::default() } else { through }, position })
    }

    pub fn take_offer(&mut self, id: ShardId, offer: Offer) {
        if self.finder.offer(id, offer) && !planted("an offer ends no version") {
            self.highest = self.highest.max(offer.through.version.next());
        }
    }

    /// Ends an epoch with no rollback, if all that the shard ran is committed.
    pub fn release(&mut self, id: ShardId) -> Option<()> {
        let is_committed = self.shard(id).owner.versions.oldest_uncommitted().is_none();
        (is_committed && self.failed.is_empty()).then_some(())?;
        self.finder.set_in_service(id, true);
        self.shard(id).epoch.0 += 1;
        self.shard(id).recorded = None;
        self.follow(id);
        Some(())
    }

    pub fn change_leader(&mut self) {
        let stored = postcard::to_stdvec(&self.frontier.cut).unwrap();
        let mut cut: Cut = postcard::from_bytes(&stored).unwrap();
        if planted("the store forgets the part") {
            cut = cut.versions().iter().copied().collect();
        }
        self.highest = cut.highest().next();
        self.finder = CutFinder::new(cut, self.finder.positions().to_vec());
        (self.failed, self.flushed) = Default::default();
        for (id, shard) in self.ids().zip(&mut self.shards) {
            shard.owner.versions.report_again();
            let Some(stream) = &mut shard.recorded else { continue };
            stream.number *= u64::from(!planted("the store forgets the stream"));
            self.finder.record_stream(id, *stream, Version(0));
        }
    }

    pub fn roll_back(&mut self) {
        self.flushed.difference(&self.failed).for_each(|&id| self.finder.close(id, self.highest));
        self.finder.advance();
        let mut ended = self.finder.cut().clone();
        if !planted("a held shard keeps its version") && !planted("a held shard undoes its version")
        {
            self.failed.extend(ended.held());
        }
        if planted("the old cut forgets the part") {
            ended = ended.rounded_up();
        }
        self.finder.roll_back();
        self.highest = self.finder.cut().highest().next();
        let Frontier { worldline, recoveries, .. } = &mut self.frontier;
        recoveries.insert(*worldline, Recovery::new(ended, WallTime(0)).into());
        *worldline = worldline.next();
        for (id, shard) in self.ids().zip(&mut self.shards) {
            shard.epoch.0 += u32::from(self.failed.contains(&id));
            shard.recorded = None;
        }
        (self.failed, self.flushed) = Default::default();
    }

    /// What follows every step: the leader finds the cut, and owners pass on what they may.
    pub fn settle(&mut self, is_cut_heard_at_once: bool) {
        self.finder.advance();
        self.frontier.cut.clone_from(self.finder.cut());
        self.frontier.fenced = self.shards.iter().map(|it| it.owner.worldline).min().unwrap();
        for id in self.ids() {
            if is_cut_heard_at_once && self.is_current(id) {
                self.shards[id.index()].owner.versions.commit(self.frontier.cut[id], drop);
            }
        }
        self.pass_on_acks();
    }

    pub fn pass_on_acks(&mut self) {
        for id in self.ids() {
            let is_current = self.is_current(id);
            let Shard { owner, recorded, .. } = &mut self.shards[id.index()];
            let Some(source) = &owner.source else { continue };
            // An owner that has missed a rollback goes by its old view.
            owner.sees = if is_current { *recorded } else { owner.sees };
            if let Some(through) = source.mirrored(owner.sees) {
                let known = self.mirrored.entry((owner.worldline, id)).or_default();
                *known = through.max(*known);
            }
        }
    }

    /// Drops what no step could tell apart, to keep the search small: how late committed pieces are,
    /// streams that have been replaced, and acknowledgements that no session can use.
    pub fn tidy(&mut self) {
        for id in self.ids() {
            if let Some(stream) = self.shard(id).recorded {
                self.deliver(id, stream, self.frontier.cut.end_of(id));
            }
            let shard = self.shard(id);
            let fed = shard.fed();
            let is_over = |stream| ![fed, shard.recorded].contains(&Some(stream));
            shard.in_flight.retain(|piece| !is_over(piece.stream));
            shard.mirror.forget(|_, stream| is_over(stream));
        }
        let oldest = self.players.iter().map(|it| it.session.worldline()).min().unwrap();
        self.mirrored.retain(|&(worldline, _), _| worldline >= oldest);
    }
}
