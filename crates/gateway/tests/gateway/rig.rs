//! A gateway and its client, with the test playing the Redis clients, the worker and the clock.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidemark_client_core::Core;
use tidemark_command::{Command, Reply, Topic, TopicKind, chain};
use tidemark_dpr::{
    ClientId, ClusterId, Frontier, Incarnation, NodeId, Now, Part, Recovery, Seq, ShardId, Time,
    Version, WallTime,
};
use tidemark_gateway::{
    ConnectionId, Contact, Gateway, GatewayConfig, Port, Ports, Shared, Tag, UserFile,
};
use tidemark_proto::{
    BlockingHead, ClientToWorker, Delivery, Event, Feed, Frame, Frames, Layout, Link, Member,
    Message, Moment, Node, Outcome, Parts, Phase, Placement, Published, Release, Revision,
    Settings, TokenKey, TrustedToWorker, View, WorkerToClient,
};

pub const OP_TIMEOUT_MS: u64 = 3000;
/// Keys tagged `{b}` are on the first, and `{a}` on the second.
const SHARDS: usize = 2;

pub struct Rig {
    pub gateway: Gateway,
    core: Core<Tag>,
    shared: Arc<Shared>,
    now: Now,
    connections: usize,
    /// The link on which it last asked about messages.
    listening: Option<Link>,
    /// The cluster's. The gateway has it as of the last `publish` or `confirm`.
    view: View,
    feed: Option<Link>,
    asked: u64,
    /// The link on which the gateway has last asked for messages, and the answers that it is owed.
    listener: Option<(Link, Vec<WorkerToClient>)>,
    /// Frames that the worker has not answered.
    requests: VecDeque<(Link, Vec<u8>)>,
    pub releases: Vec<Release>,
    /// How many commands the worker has run.
    pub ran: usize,
    /// Whether an `INDOUBT` which says that this attempt did not run is given as `-REFUSED`.
    pub shows_refused: bool,
}

impl Rig {
    pub fn new() -> Rig {
        let mut rig = Rig::without_view(None);
        rig.confirm();
        rig
    }

    pub fn with_shards(shards: usize) -> Rig {
        let mut rig = Rig::without_view(None);
        rig.view.layout.shards = vec![rig.view.layout.shards[0].clone(); shards];
        (rig.view.settings.shards, rig.view.frontier.cut) = (shards, Frontier::new(shards).cut);
        rig.confirm();
        rig
    }

    pub fn without_view(password: Option<&str>) -> Rig {
        let (op_timeout, password) =
            (Duration::from_millis(OP_TIMEOUT_MS), password.map(str::to_owned));
        let shared = Arc::new(Shared::default());
        let mut rig = Rig {
            gateway: Gateway::new(GatewayConfig {
                op_timeout,
                password,
                ports: Ports::above(7000),
                first_client_id: 1,
            })
            .sharing(shared.clone()),
            shared,
            core: Core::new(ClientId(7), vec![address()]),
            now: Now { time: Time(1_000_000_000), wall: WallTime(1_800_000_000_000) },
            connections: 0,
            listening: None,
            view: first_view(),
            feed: None,
            asked: 0,
            listener: None,
            requests: VecDeque::new(),
            releases: Vec::new(),
            ran: 0,
            shows_refused: false,
        };
        rig.view.uptime.begin(rig.now.wall, &rig.view.settings);
        rig.settle();
        rig
    }

    /// Makes or changes the only named user, whose password is `sesame`.
    pub fn set_user(&mut self, name: &str, rules: &str) {
        let file = UserFile::parse(&format!("user {name} on >sesame {rules}")).unwrap();
        self.shared.users.load(file, [(name.to_owned(), 1)].into());
    }

    pub fn connect(&mut self) -> ConnectionId {
        self.connect_to(Port::Session)
    }

    /// On the session port, it asks to be answered from memory.
    pub fn connect_to(&mut self, port: Port) -> ConnectionId {
        let id = self.connect_stock(port);
        if port == Port::Session {
            assert_eq!(self.say(id, "SESSION BEGIN"), "+OK");
        }
        id
    }

    /// A client that says nothing as it connects.
    pub fn connect_stock(&mut self, port: Port) -> ConnectionId {
        let id = ConnectionId(self.connections);
        self.connections += 1;
        self.gateway.handle_accept(self.now, &mut self.core, id, address(), port, Duration::ZERO);
        id
    }

    /// Sends typed commands, separated by semicolons, and returns what comes back at once.
    pub fn say(&mut self, id: ConnectionId, commands: &str) -> String {
        self.send(id, commands);
        self.hear(id)
    }

    /// Whatever the connection has been sent, with a space for each line's end.
    pub fn hear(&mut self, id: ConnectionId) -> String {
        self.settle();
        let heard = String::from_utf8_lossy(self.gateway.unsent(id)).into_owned();
        self.gateway.handle_sent(id, heard.len());
        heard.replace("\r\n", " ").trim_end().to_owned()
    }

    /// The first word of each line that the connection has been sent.
    pub fn hear_codes(&mut self, id: ConnectionId) -> String {
        self.settle();
        let heard = String::from_utf8_lossy(self.gateway.unsent(id)).into_owned();
        self.gateway.handle_sent(id, heard.len());
        heard.lines().map(|line| self.code(line)).collect::<Vec<_>>().join(" ")
    }

    fn code<'a>(&self, line: &'a str) -> &'a str {
        let is_refused = self.shows_refused && line.starts_with("-INDOUBT this attempt failed");
        if is_refused { "-REFUSED" } else { line.split(' ').next().unwrap() }
    }

    pub fn send(&mut self, id: ConnectionId, commands: &str) {
        self.gateway.handle_input(id, (commands.replace(';', "\n") + "\n").as_bytes());
        self.settle();
    }

    pub fn say_codes(&mut self, id: ConnectionId, commands: &str) -> String {
        self.send(id, commands);
        self.hear_codes(id)
    }

    pub fn new_token(&mut self, id: ConnectionId) -> String {
        self.say(id, "SESSION NEW").split(' ').nth(1).unwrap().to_owned()
    }

    /// Runs a command with a token, and returns the next token.
    pub fn run(&mut self, id: ConnectionId, token: &str, command: &str) -> String {
        self.say(id, &format!("SESSION DO {token} {command}"));
        self.serve();
        self.hear(id).split(' ').nth(2).unwrap().to_owned()
    }

    /// The names of the commands in each request that the worker holds.
    pub fn requests(&self) -> Vec<Vec<&'static str>> {
        let names = |(_, frame): &(Link, Vec<u8>)| match Frames(frame).next() {
            Some(Ok(Frame::Request(request))) => names(request.commands),
            _ => unreachable!("only requests are kept"),
        };
        self.requests.iter().map(names).collect()
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    /// The commands of the newest of those, as they were sent.
    pub fn last_request(&self) -> Vec<u8> {
        match Frames(&self.requests.back().expect("a request has been sent").1).next() {
            Some(Ok(Frame::Request(request))) => request.commands.to_vec(),
            _ => unreachable!("only requests are kept"),
        }
    }

    /// Whether the oldest asks not to be deferred any longer.
    pub fn is_request_urgent(&self) -> bool {
        matches!(Frames(&self.requests[0].1).next(), Some(Ok(Frame::Request(it))) if it.is_near_deadline)
    }

    /// The worker finds that the oldest request has come too late. The gateway has no turn yet.
    pub fn deliver_lateness(&mut self) {
        self.deliver(Outcome::Late { now: Moment(1 << 40), is_kept: false }, &Reply::Nil);
    }

    /// Leaves the oldest request for last.
    pub fn skip_request(&mut self) {
        self.requests.rotate_left(1);
    }

    pub fn open_version(&self) -> Version {
        self.view.frontier.cut.highest().next()
    }

    /// Runs the oldest request in the open version. Each of its commands gives 1.
    pub fn serve(&mut self) {
        self.respond(Outcome::Ran(self.open_version()), &Reply::Int(1));
    }

    pub fn respond(&mut self, outcome: Outcome, each: &Reply) {
        self.deliver(outcome, each);
        self.settle();
    }

    /// The same, but the gateway has no turn yet.
    pub fn deliver(&mut self, outcome: Outcome, each: &Reply) {
        self.deliver_with(outcome, each, None);
    }

    /// The same, with a pop's note behind the reply.
    pub fn deliver_with(&mut self, outcome: Outcome, each: &Reply, note: Option<&Reply>) {
        let (link, frame) = self.requests.pop_front().expect("a request has been sent");
        let Some(Ok(Frame::Request(request))) = Frames(&frame).next() else { unreachable!() };
        let mut reply = Vec::new();
        request.reply(&mut reply, |out| {
            if let Outcome::Blocked { .. } = outcome {
                if let Reply::Bulk(body) = each {
                    out.extend(body);
                }
                return outcome;
            }
            let start = out.len();
            for _ in names(request.commands) {
                each.encode(out);
                note.inspect(|note| note.encode(out));
                let bytes = out.len() - start;
                if bytes > request.reply_limit.bytes() {
                    out.truncate(start);
                    return Outcome::TooLong(bytes as u32);
                }
            }
            self.ran += names(request.commands).len();
            if let Outcome::Streamed(_) = outcome {
                Parts { ran: Part(self.ran as u32), mirrored: Part::ANY }.append_to(out);
            }
            outcome
        });
        self.core.handle_event(self.now, Event::Received(link, reply.into()));
    }

    /// Runs requests in the open version until none is left but those that `reply` has no answer to.
    /// It is given the name of a request's first command.
    pub fn serve_all<'a>(&mut self, reply: impl Fn(&str) -> Option<&'a Reply>) {
        self.settle();
        let mut skipped = 0;
        while let Some((_, frame)) = self.requests.get(skipped) {
            let Some(Ok(Frame::Request(request))) = Frames(frame).next() else { unreachable!() };
            let Some(each) = reply(Command::parse(request.commands).unwrap().0.spec().name) else {
                skipped += 1;
                continue;
            };
            let request = self.requests.remove(skipped).unwrap();
            self.requests.push_front(request);
            self.respond(Outcome::Ran(self.open_version()), each);
        }
    }

    /// Takes all that the connection has been sent, and returns the start of each line but those of
    /// values and tokens.
    pub fn read(&mut self, id: ConnectionId) -> Vec<String> {
        self.settle();
        let (mut rest, mut starts) = (self.gateway.unsent(id), Vec::new());
        let count = rest.len();
        while let Some(end) = rest.iter().position(|&byte| byte == b'\r') {
            let line = str::from_utf8(&rest[..end]).unwrap();
            let length = line.strip_prefix('$').and_then(|it| it.parse::<usize>().ok());
            starts.push(self.code(line).to_owned());
            rest = &rest[end + 2 + length.map_or(0, |it| it + 2)..];
        }
        self.gateway.handle_sent(id, count);
        starts
    }

    /// Commits all that has run. The gateway does not hear of it yet.
    pub fn commit(&mut self) {
        let open = self.view.frontier.cut.highest().next();
        self.view.frontier.cut = std::iter::repeat_n(open, self.view.settings.shards).collect();
    }

    /// Commits the open version of every shard up to this part. A streamed reply names the number of
    /// commands that have run so far. The gateway does not hear of it yet.
    pub fn hold(&mut self, part: u32) {
        let cut = &mut self.view.frontier.cut;
        let end = Seq { version: cut.highest().next(), part: Part(part) };
        ShardId::all(cut.shards()).for_each(|shard| cut.set_end(shard, end));
    }

    /// Loses all that is not committed. The gateway does not hear of it yet.
    pub fn roll_back(&mut self) {
        let frontier = &mut self.view.frontier;
        let recovery = Recovery::new(frontier.cut.clone(), self.now.wall);
        frontier.recoveries.insert(frontier.worldline, Arc::new(recovery));
        frontier.cut = frontier.cut.rounded_up();
        frontier.worldline = frontier.worldline.next();
        frontier.fenced = frontier.worldline;
    }

    /// A coordinator takes the lead. The gateway does not hear of it yet.
    pub fn begin_era(&mut self, id: u32) {
        self.view.eras.begin(tidemark_proto::EraId(id), &self.view.frontier);
    }

    pub fn stop_gateway(&mut self) {
        self.gateway.handle_stop(self.now.time);
        self.settle();
    }

    pub fn stop_serving(&mut self) {
        self.view
            .layout
            .shards
            .iter_mut()
            .for_each(|s| s.phase = Phase::Loading(Default::default()));
        self.publish();
    }

    /// For the shard of keys tagged `{a}`.
    pub fn set_second_shard_serving(&mut self, is_so: bool) {
        let phase = if is_so { Phase::Serving } else { Phase::Loading(Default::default()) };
        self.view.layout.shards[1].phase = phase;
        self.publish();
    }

    /// The gateway has no turn yet.
    pub fn hand_second_shard_serving(&mut self) {
        self.view.layout.shards[1].phase = Phase::Serving;
        self.hand_view();
    }

    pub fn publish(&mut self) {
        self.view.revision = Revision(self.view.revision.0 + 1);
        self.tell(&WorkerToClient::Feed(Feed::Whole(Box::new(self.view.clone()))));
    }

    pub fn confirm(&mut self) {
        self.publish();
        self.tell(&WorkerToClient::Confirmed(self.asked));
    }

    /// The worker confirms that the cluster has served for this long.
    pub fn confirm_uptime(&mut self, ms: u64) {
        let View { uptime, settings, .. } = &mut self.view;
        *uptime = uptime.advanced_by(Duration::from_millis(ms - uptime.now.0 as u64), settings);
        self.confirm();
    }

    /// The view and a confirmation that nobody asked for, in one read. They may have waited through a pause.
    pub fn keep_alive(&mut self) {
        self.hand_view();
        self.tell(&WorkerToClient::Confirmed(0));
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.gateway.remove(&mut self.core, id);
    }

    pub fn set_lease_ms(&mut self, ms: u64) {
        self.view.settings.lease = Duration::from_millis(ms);
        self.confirm();
    }

    /// The gateway has no turn yet.
    pub fn hand_view(&mut self) {
        self.view.revision = Revision(self.view.revision.0 + 1);
        let feed = WorkerToClient::Feed(Feed::Whole(Box::new(self.view.clone()))).to_frame();
        self.core.handle_event(self.now, Event::Received(self.feed.unwrap(), feed));
    }

    pub fn set_session_ttl(&mut self, ttl: Duration) {
        self.view.settings.session_ttl = ttl;
        self.view.uptime = self.view.uptime.advanced_by(Duration::ZERO, &self.view.settings);
        self.publish();
    }

    /// Only the gateway's monotonic clock moves.
    pub fn jump_ms(&mut self, ms: u64) {
        self.now.time = self.now.time + Duration::from_millis(ms);
        self.settle();
    }

    /// Only the gateway's wall clock moves.
    pub fn step_wall_days(&mut self, days: i64) {
        self.now.wall.0 = self.now.wall.0.saturating_add_signed(days * 86_400_000);
        self.settle();
    }

    /// The gateway's machine is suspended, and has had no turn since.
    pub fn suspend_ms(&mut self, ms: u64) {
        self.now.wall.0 += ms;
    }

    pub fn pass_ms(&mut self, ms: u64) {
        self.now.time = self.now.time + Duration::from_millis(ms);
        self.now.wall.0 += ms;
        self.settle();
    }

    /// The same, but the gateway's client does not notice, so none of its requests times out yet.
    pub fn pass_ms_without_timeouts(&mut self, ms: u64) {
        self.now.time = self.now.time + Duration::from_millis(ms);
        self.now.wall.0 += ms;
        self.gateway.advance(self.now, &mut self.core);
    }

    /// The driver says this of every client that it is asked about.
    pub fn report_contact(&mut self, contact: Contact) {
        self.gateway.review_contacts(self.now, &mut self.core, |_| contact);
    }

    /// One turn of a driver's loop.
    pub fn turn(&mut self) {
        self.core.tick(self.now);
        self.gateway.advance(self.now, &mut self.core);
        while self.gateway.poll_changed().is_some() {}
        while self.core.links().poll_action().is_some() {}
        while let Some((link, out)) = self.core.links().poll_output() {
            let out = std::mem::take(out);
            Frames(&out).for_each(|frame| self.receive(link, frame.unwrap()));
        }
    }

    pub fn settle(&mut self) {
        self.turn();
        while self.gateway.next_deadline().is_some_and(|at| at <= self.now.time) {
            self.turn();
        }
    }

    /// The worker answers all that the gateway has asked about messages.
    pub fn answer_listener(&mut self) {
        while let Some((link, answers)) = self.listener.take() {
            for answer in answers {
                self.core.handle_event(self.now, Event::Received(link, answer.to_frame()));
            }
            self.settle();
        }
    }

    /// A shard commits one message after `after` others. The gateway has no turn.
    pub fn hand_message(&mut self, after: u64, channel: &str, payload: String) {
        let topic = Topic { kind: TopicKind::Channel, name: channel.into() };
        let deliveries = vec![Delivery {
            channel: channel.to_owned().into(),
            payload: payload.into(),
            marks_loss: false,
            is_about_expiry: false,
            topics: vec![(topic, self.core.listener().changed())],
        }];
        let stretch = Published { shard: ShardId(0), after, through: after + 1, deliveries };
        let frame = WorkerToClient::Published(vec![stretch]).to_frame();
        self.core.handle_event(self.now, Event::Received(self.listening.unwrap(), frame));
    }

    fn owe(&mut self, link: Link, answer: WorkerToClient) {
        self.listening = Some(link);
        self.listener.take_if(|(earlier, _)| *earlier != link);
        self.listener.get_or_insert((link, Vec::new())).1.push(answer);
    }

    fn tell(&mut self, message: &WorkerToClient) {
        self.core.handle_event(self.now, Event::Received(self.feed.unwrap(), message.to_frame()));
        self.settle();
    }

    fn receive(&mut self, link: Link, frame: Frame) {
        match frame {
            Frame::Request(request) => {
                let mut frame = Vec::new();
                request.encode(&mut frame);
                self.requests.push_back((link, frame));
            }
            Frame::Message(message) => match (message.decode(), message.decode()) {
                (Some(ClientToWorker::Subscribe), _) => self.feed = Some(link),
                (Some(ClientToWorker::Confirm(number)), _) => self.asked = number,
                (_, Some(TrustedToWorker::Release(releases))) => self.releases.extend(releases),
                (_, Some(TrustedToWorker::Ping)) => self.owe(link, WorkerToClient::Pong),
                (_, Some(TrustedToWorker::Listen(_))) => {
                    let quiet =
                        |shard| Published { shard, after: 0, through: 0, deliveries: Vec::new() };
                    let stretches = ShardId::all(SHARDS).map(quiet).collect();
                    self.owe(link, WorkerToClient::Published(stretches));
                    self.owe(link, WorkerToClient::Listening(Vec::new()));
                }
                _ => {}
            },
            Frame::Reply(_) => unreachable!("a client sends no replies"),
        }
    }
}

fn names(mut commands: &[u8]) -> Vec<&'static str> {
    if commands.starts_with(&chain::PREFIX) {
        return vec!["chain"];
    }
    let mut names = Vec::new();
    commands = BlockingHead::split(commands).map_or(commands, |(_, command)| command);
    while let Ok((command, rest)) = Command::parse(commands) {
        names.push(command.spec().name);
        commands = rest;
    }
    names
}

fn address() -> SocketAddr {
    ([127, 0, 0, 1], 1).into()
}

fn first_view() -> View {
    let (owner, member) = (NodeId(0), Member { address: address(), incarnation: Incarnation(1) });
    let shards = vec![Placement::new([owner].into_iter().collect(), Phase::Serving); SHARDS];
    let nodes = BTreeMap::from([(owner, Node { workers: vec![Some(member)], is_draining: false })]);
    let minute = Duration::from_secs(60);
    View {
        revision: Revision(0),
        cluster: ClusterId(1),
        token_key: TokenKey([9; 32]),
        settings: Settings {
            shards: SHARDS,
            copies: 1,
            max_loss: minute,
            session_ttl: 60 * minute,
            lease: minute,
        },
        layout: Layout { founders: 1, nodes, shards },
        frontier: Frontier::new(SHARDS),
        restore: None,
        restored: None,
        masters: Default::default(),
        in_one_zone: Default::default(),
        archives: Vec::new(),
        streams: Default::default(),
        zones: Default::default(),
        eras: Default::default(),
        uptime: Default::default(),
    }
}
