use std::time::{Duration, Instant};

use tidemark_dpr::{Epoch, Incarnation, ShardId, Version, WorldLine};
use tidemark_proto::{
    Copies, LastCommit, Member, NodeSet, Phase, Placement, Settings, ShardState, Stage, WorkerId,
    WorkerStatus,
};

use super::*;

const NODES: u16 = 1000;
const SHARDS: usize = 8192;
/// About a month's worth.
const VERSION: u64 = 50_000_000;

/// The largest cluster that is supported, in three zones.
fn status(is_down: impl Fn(NodeId) -> bool) -> ClusterStatus {
    let worker = |node| WorkerId { node: NodeId(node % NODES), index: 0 };
    let shard = |shard: ShardId| {
        let [owner, replica] = [0, 333].map(|ahead| worker(shard.index() as u16 + ahead));
        let problem = match () {
            () if is_down(owner.node) => format!("waiting for {owner}, which is down"),
            () => format!("2 of 3 copies: node {} is down", replica.node),
        };
        let state = ShardState { stage: Stage::Serving, operations: 1 << 36, ..Default::default() };
        let committed = VERSION - if is_down(owner.node) { 9 } else { 2 };
        ShardStatus {
            shard,
            worker: owner,
            placement: Placement::new(Copies::from_iter([owner.node]), Phase::Serving),
            version: Version(committed + 2),
            persisted: Version(committed + 1),
            committed: Version(committed),
            state: Some(state).filter(|_| !is_down(owner.node)),
            problem: Some(problem).filter(|_| is_down(owner.node) || is_down(replica.node)),
            is_migrating: false,
        }
    };
    let member = Member { address: ([127, 0, 0, 1], 1).into(), incarnation: Incarnation(1) };
    let workers = (0..NODES).map(worker);
    let second = Duration::from_secs(1);
    let (shards, copies) = (SHARDS, 2);
    ClusterStatus {
        healthy: !(0..NODES).map(NodeId).any(&is_down),
        gateway_problems: Vec::new(),
        full_workers: Vec::new(),
        worldline: WorldLine(1),
        settings: Settings { shards, copies, max_loss: second, session_ttl: second, lease: second },
        leader: NodeId(0),
        draining: Vec::new(),
        archive: None,
        last_witnesses: Vec::new(),
        uninformed: Vec::new(),
        workers: workers
            .map(|worker| WorkerStatus {
                successor: None,
                close_call: Default::default(),
                memory: None,
                worker,
                member,
                is_up: !is_down(worker.node),
                zone: None,
                out_for: None,
            })
            .collect(),
        shards: ShardId::all(SHARDS).map(shard).collect(),
        readings: Default::default(),
        lost_operations: 0,
        rollbacks: Vec::new(),
        nodes_up: NodeSet::new(&(0..NODES).map(NodeId).filter(|&node| !is_down(node)).collect()),
        nodes_ready: NodeSet::default(),
        is_closed: false,
        standby_stall: None,
        keys: None,
    }
}

fn summary_of(status: ClusterStatus) -> Value {
    summary_with(status, vec![Some(1 << 30); SHARDS], Survey::default())
}

fn summary_with(status: ClusterStatus, rates: Vec<Option<u64>>, survey: Survey) -> Value {
    let node = |id: u16| NodeConfig {
        id: NodeId(id),
        zone: Some(tidemark_proto::Zone((id * 3 / NODES).to_string())),
        ..NodeConfig::default()
    };
    let config = Config { nodes: (0..NODES).map(node).collect(), ..Config::default() };
    let report = Report::at_node(NodeId(0), &config, Vec::new(), Ok(status));
    let summary = summary(&Sources { report, config, rates, survey, shows_keys: true });
    let bytes = summary.to_string().len();
    assert!(bytes < 64 << 10, "the summary has {bytes} bytes");
    summary
}

#[test]
fn one_silent_node_among_a_thousand_shows_in_the_columns_of_its_shards() {
    let summary = summary_of(status(|node| node == NodeId(777)));
    let columns = summary["cluster"]["columns"].as_array().unwrap();
    let marked = columns.iter().filter(|it| it["state"] == "holding");
    let marked: Vec<_> = marked.map(|it| it["shard"].as_u64().unwrap()).collect();
    assert_eq!(marked, (777..8192).step_by(1000).collect::<Vec<_>>());
    assert_eq!(summary["cluster"]["zones"][2]["nodes"][110], json!([777, "silent", 8]));
}

#[test]
fn a_lost_zone_is_a_few_problems_and_none_hides_the_shards_that_are_out() {
    let summary = summary_of(status(|node| (334..667).contains(&node.0)));
    let problems = summary["problems"].as_array().unwrap();
    assert_eq!((problems.len(), &summary["more_problems"]), (3, &json!(0)));
    assert_eq!(problems[0]["what"], "node 334 is not in touch with the coordinator");
    assert_eq!(problems[0]["others"], 332);
    assert!(problems[2]["what"].as_str().unwrap().contains("waiting for worker 0 of node 334"));
    assert_eq!(problems[2]["others"], 332);
    assert!(problems[2]["advice"].as_str().unwrap().contains("check that machine"));
}

#[test]
fn a_problem_of_thousands_of_scattered_shards_is_one_short_line() {
    let mut status = status(|_| false);
    status.healthy = false;
    status.shards.iter_mut().step_by(2).for_each(|it| it.problem = Some("loading".into()));
    let line = "shards 0,2,4,6,8,10,12,14 and others: loading";
    assert_eq!(summary_of(status)["problems"][0]["what"], line);
}

#[test]
fn a_silent_node_is_a_problem_even_once_it_has_no_shard_unless_it_is_drained() {
    let mut status = status(|_| false);
    status.nodes_up = NodeSet::new(&(0..NODES).filter(|&id| id != 777).map(NodeId).collect());
    assert_eq!(summary_of(status.clone())["healthy"], false);
    status.draining.push(NodeId(777));
    assert_eq!(summary_of(status)["healthy"], true);
}

#[test]
fn one_busy_shard_among_thousands_is_named_and_only_a_few_workers_are_asked_for_keys() {
    let (mut status, mut rates, start) = (status(|_| false), Rates::default(), Instant::now());
    status.workers.iter_mut().for_each(|it| it.member.address.set_port(it.worker.node.0));
    assert_eq!(rates.update(start, &status), [None; SHARDS]);
    for (index, shard) in status.shards.iter_mut().enumerate() {
        let state = shard.state.as_mut().unwrap();
        state.operations += if index == 5432 { 9000 } else { 200 };
        // It has been loaded again, and so has its count.
        state.epoch = if index == 7 { Epoch(state.epoch.0 + 1) } else { state.epoch };
    }
    let rates = rates.update(start + Duration::from_secs(2), &status);
    assert_eq!([rates[6], rates[7], rates[5432]], [Some(100), None, Some(4500)]);
    let asked = survey::busiest_workers(&status, &rates);
    assert_eq!((asked.len(), asked[0].port()), (16, 432));
    let cluster = &summary_with(status, rates, Survey::default())["cluster"];
    assert_eq!(cluster["busiest"][0], json!([5432, 432, 4500]));
    assert_eq!(cluster["columns"][5432 / 32]["rate"], json!([4500, 5432]));
}

#[test]
fn the_worker_that_is_nearest_its_limit_is_shown_and_a_sick_or_paused_node_is_marked() {
    let mut status = status(|node| node == NodeId(2));
    for it in &mut status.workers {
        let (used_bytes, limit) = if it.worker.node.0 == 900 { (90, 100) } else { (500, 1000) };
        it.memory =
            Some(WorkerMemory { used_bytes, limit_bytes: Some(limit), ..Default::default() });
    }
    status.workers[1].out_for = Some(Duration::from_secs(40));
    let survey = Survey { paused: [NodeId(2)].into(), ..Survey::default() };
    let cluster = &summary_with(status, vec![None; SHARDS], survey)["cluster"];
    assert_eq!((&cluster["fullest"][15]["node"], &cluster["workers"]), (&json!(900), &json!(1000)));
    assert_eq!([0, 1, 2].map(|it| &cluster["zones"][0]["nodes"][it][1]), ["up", "sick", "paused"]);
}

#[test]
fn the_time_without_a_commit_is_dropped_once_the_leader_has_a_later_cut() {
    let versions = (VERSION - 2) * SHARDS as u64;
    let shown = [versions, versions - 1].map(|versions| {
        let last_commit = Some(LastCommit { versions, age: Duration::from_secs(12) });
        let survey = Survey { last_commit, ..Survey::default() };
        summary_with(status(|_| false), vec![None; SHARDS], survey)["no_commit_ms"].as_u64()
    });
    assert_eq!(shown, [Some(12_000), None]);
}

#[test]
#[should_panic(expected = "open bug E728:")]
fn a_cut_that_has_stood_for_long_behind_persisted_versions_is_called_held_back() {
    let last_commit = Some(LastCommit { versions: u64::MAX, age: Duration::from_secs(12) });
    let survey = Survey { last_commit, ..Survey::default() };
    let summary = summary_with(status(|_| false), vec![None; SHARDS], survey);
    let verdict = summary["cluster"]["verdict"].as_str().unwrap();
    assert!(!verdict.starts_with("Nothing is holding"), "open bug E728: {verdict}");
}

#[test]
#[should_panic(expected = "open bug E727:")]
fn an_archive_that_is_broken_is_shown() {
    let mut status = status(|_| false);
    let problem = Some("the bucket is gone".to_owned());
    status.archive =
        Some(tidemark_proto::ArchiveStatus { problem, cut: None, lag: Duration::from_secs(600) });
    let summary = summary_of(status).to_string();
    assert!(summary.contains("the bucket is gone"), "open bug E727: the page says nothing of it");
}
