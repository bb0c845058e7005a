//! What a refusal leaves of a connection: each port, state, refused command and next command, held
//! against a model of the table in `docs/clients.md`.

use tidemark_command::Reply;
use tidemark_gateway::{ConnectionId, Port};

use crate::rig::Rig;

/// The commands that lead to each state.
const STATES: [&str; 9] = [
    "PING",
    "WATCH a",
    "MULTI; INCR a",
    "MULTI CHAIN; INCR a",
    "WATCH a; MULTI; INCR a",
    "MULTI; NOSUCH",
    "MULTI x",
    "WATCH",
    "SELECT 16",
];
/// The first four are refused only in a transaction. A `!` gives a command too many arguments.
const REFUSED: [&str; 19] = [
    "MULTI",
    "MULTI CHAIN; INCR a",
    "WATCH a",
    "SESSION NEW",
    "NOSUCH",
    "INCR",
    "INCR!",
    "MULTI x",
    "MULTI!",
    "WATCH",
    "WATCH!",
    "SELECT 16",
    "DISCARD x",
    "EXEC x",
    "EXEC!",
    "SESSION DO bad EXEC",
    "SESSION RETRY bad EXEC",
    "SESSION DO bad EXEC x",
    "SESSION DO bad INCR a",
];
const NEXT: [&str; 8] = [
    "INCR a",
    "CHAIN 2 INCR a",
    "EXEC",
    "DISCARD",
    "RESET",
    "SESSION NEW",
    "SELECT 0",
    "MULTI; INCR a; EXEC",
];
const TOO_MANY_ARGS: usize = 1 << 20;

#[derive(Debug, PartialEq)]
enum Answer {
    Result,
    Queued,
    Error,
}

#[derive(Default)]
struct Model {
    has_begun: bool,
    transaction: Option<Open>,
    is_watching: bool,
    has_refused_multi: bool,
    has_refused_watch: bool,
    has_refused_select: bool,
}

struct Open {
    is_chain: bool,
    will_abort: bool,
}

impl Model {
    fn answer(&mut self, command: &str) -> Answer {
        let result_if = |is_so| if is_so { Answer::Result } else { Answer::Error };
        let runs_data = !(self.has_refused_multi || self.has_refused_select);
        self.has_refused_select |= command == "SELECT 16";
        if command == "RESET" {
            *self = Model { has_begun: self.has_begun, ..Model::default() };
            return Answer::Result;
        }
        if command.contains("EXEC") || command == "DISCARD" {
            let (open, had_refused) =
                (self.transaction.take(), std::mem::take(&mut self.has_refused_multi));
            return result_if(match command {
                "EXEC" => open.is_some_and(|open| !open.will_abort),
                "DISCARD" => open.is_some() || had_refused,
                _ => false,
            });
        }
        if let Some(open) = &mut self.transaction {
            if (command == "INCR a" && runs_data) || (command == "SELECT 0" && !open.is_chain) {
                return Answer::Queued;
            }
            open.will_abort |= command != "MULTI";
            return Answer::Error;
        }
        let is_accepted = match command {
            "PING" | "MULTI" | "SELECT 0" | "WATCH a" => true,
            "MULTI CHAIN" => self.has_begun,
            "INCR a" | "CHAIN 2 INCR a" => runs_data,
            "SESSION NEW" => !self.has_refused_select,
            _ => false,
        };
        self.has_refused_select &= command != "SELECT 0";
        self.has_refused_watch |= command.starts_with("WATCH") && !is_accepted;
        self.is_watching |= command == "WATCH a";
        if command.starts_with("MULTI") {
            self.has_refused_multi = !is_accepted;
            self.transaction = is_accepted.then(|| Open {
                is_chain: command == "MULTI CHAIN",
                will_abort: std::mem::take(&mut self.has_refused_watch)
                    | (std::mem::take(&mut self.is_watching) && command == "MULTI CHAIN"),
            });
        }
        result_if(is_accepted)
    }
}

fn ask(rig: &mut Rig, id: ConnectionId, command: &str) -> Answer {
    if let Some(name) = command.strip_suffix('!') {
        let (count, name) =
            (format!("*{}\r\n", TOO_MANY_ARGS + 1), format!("${}\r\n{name}\r\n", name.len()));
        for piece in [count, name, "$0\r\n\r\n".repeat(TOO_MANY_ARGS)] {
            rig.gateway.handle_input(id, piece.as_bytes());
            rig.settle();
        }
    } else {
        rig.send(id, command);
    }
    let has_run = !rig.requests().is_empty();
    if rig.requests() == [["chain"]] {
        return Answer::Result;
    }
    rig.serve_all(|_| Some(&Reply::Int(1)));
    rig.commit();
    rig.confirm();
    rig.pass_ms(3);
    match rig.hear(id) {
        heard if has_run || heard.is_empty() => {
            assert_eq!(heard, ":1", "{command}");
            Answer::Result
        }
        heard if heard.starts_with('-') => Answer::Error,
        heard if heard == "+QUEUED" => Answer::Queued,
        _ => Answer::Result,
    }
}

fn hold_against_the_model(port: Port, is_cluster_client: bool, story: &str) {
    let (rig, mut model) =
        (&mut Rig::new(), Model { has_begun: port == Port::Session, ..Model::default() });
    let id = rig.connect_to(port);
    if is_cluster_client {
        rig.gateway.speak_cluster(id, ([127, 0, 0, 1], 1).into());
    }
    for command in story.split("; ") {
        assert_eq!(
            ask(rig, id, command),
            model.answer(command),
            "{command} in {story} on {port:?}"
        );
        // The rig's worker cannot finish a chain.
        if !rig.requests().is_empty() {
            return;
        }
    }
}

#[test]
fn every_refusal_leaves_the_state_that_the_documents_say() {
    let ports = Port::ALL.map(|port| (port, false));
    for (port, is_cluster_client) in
        ports.into_iter().chain([(Port::Fast, true), (Port::Durable, true)])
    {
        for (state, refused) in STATES.into_iter().flat_map(|state| REFUSED.map(|it| (state, it))) {
            for next in NEXT {
                let story = format!("{state}; {refused}; {next}; INCR a");
                hold_against_the_model(port, is_cluster_client, &story);
            }
        }
    }
}

#[test]
fn a_transaction_names_no_watch_whose_command_failed_after_a_rollback() {
    for is_pipelined in [false, true] {
        let rig = &mut Rig::new();
        let (id, transaction) = (rig.connect_to(Port::Durable), "MULTI; INCR {a}; EXEC");
        rig.send(id, "WATCH {a}");
        let request = rig.last_request();
        let watch = request.last_chunk::<16>().unwrap();
        rig.serve();
        rig.roll_back();
        rig.set_second_shard_serving(false);
        rig.pass_ms(2000);
        if is_pipelined {
            rig.send(id, transaction);
        }
        rig.pass_ms(1100);
        assert!(rig.hear(id).starts_with("-INDOUBT this attempt failed"));
        rig.set_second_shard_serving(true);
        if !is_pipelined {
            rig.send(id, transaction);
        }
        assert_eq!(rig.requests(), [["exec"]]);
        assert!(!rig.last_request().windows(watch.len()).any(|it| it == watch));
    }
}
