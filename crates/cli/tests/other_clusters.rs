//! An operator's config still lists an address that another cluster has taken.

mod common;

use std::fs;

use common::*;

/// Two clusters, each with one key, and a config for the first that lists the second's only node
/// as its own first.
struct Neighbours {
    ours: Fleet,
    theirs: Fleet,
    _nodes: Vec<Running>,
}

impl Neighbours {
    fn start(their_name: &str) -> Neighbours {
        let [ours, theirs] = [(); 2].map(|()| Fleet(Cluster::stopped()));
        let mut nodes = Vec::new();
        for (fleet, name, key) in [(&ours, "old", "ours"), (&theirs, their_name, "theirs")] {
            fleet.configure(&format!("name = '{name}'"), 1);
            nodes.extend(fleet.start(1));
            let mut client = Client::connect(&fleet.0.gateway(0));
            client.call::<()>(&format!("SET {key} 1")).unwrap();
            client.commit();
        }
        let stranger = format!("id = 0\naddress = '127.0.0.10'\nport = {}", theirs.0.ports.first);
        let both = format!("{stranger}\ncoordinator = false\n[[node]]\nid = 1\ncoordinator = true");
        ours.edit("id = 0", &both);
        Neighbours { ours, theirs, _nodes: nodes }
    }

    fn import_command(&self) -> String {
        format!("import --overwrite {}", self.ours.0.gateway(0))
    }
}

#[test]
fn commands_pass_over_a_node_that_has_joined_a_cluster_of_another_name() {
    let neighbours = Neighbours::start("new");
    let (ours, dir) = (&neighbours.ours, neighbours.ours.0.scratch().join("backup"));
    ours.run(&format!("backup {}", dir.display()));
    let files = (0..Fleet::SHARDS).map(|shard| fs::read(dir.join(format!("shard-{shard}"))));
    let saved = Vec::from_iter(files.flat_map(Result::unwrap));
    let saved = String::from_utf8_lossy(&saved);
    assert!(saved.contains("ours") && !saved.contains("theirs"));

    ours.wait_for_problem("belongs to the cluster `new`");
    let their_pids = neighbours.theirs.wait_until_healthy().pids("");
    assert!(ours.status().pids("").iter().all(|pid| !their_pids.contains(pid)));
}

fn assert_every_command_is_refused(neighbours: &Neighbours, fleet: &Fleet, words: &str) {
    let dir = neighbours.theirs.0.scratch().join("backup");
    let commands = [
        format!("backup {}-2", dir.display()),
        format!("restore {} --shards 0-5 --yes", dir.display()),
        neighbours.import_command(),
        "drain 0".into(),
        "accept lost-shards --yes".into(),
        "init".into(),
    ];
    for command in commands {
        let refusal = Running::spawn(fleet.command(&command)).refusal();
        assert!(refusal.contains(words), "{command}: {refusal}");
    }
    assert_eq!(Client::connect(&neighbours.theirs.0.gateway(0)).call("GET theirs"), Ok(1));
}

#[test]
fn commands_refuse_a_config_that_mixes_two_clusters_or_reaches_only_another() {
    let neighbours = Neighbours::start("old");
    let Neighbours { ours, theirs, .. } = &neighbours;
    theirs.run(&format!("backup {}", theirs.0.scratch().join("backup").display()));
    assert_every_command_is_refused(&neighbours, ours, "belong to different clusters");
    theirs.edit("'old'", "'gone'");
    assert_every_command_is_refused(&neighbours, theirs, "belongs to `old`");
}
