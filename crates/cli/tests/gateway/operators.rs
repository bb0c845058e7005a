//! What operators' tools see and do, across a process's threads.

use std::net::SocketAddr;
use std::process::Command;

use tidemark_gateway::Port;

use crate::common::{Cluster, Running, eventually, http, skip};
use crate::raw::Raw;

const FLAGS: &str = "--shards 2 --workers 1 --gateway-threads 4 --lease-ms 50000";

#[test]
fn connections_on_other_threads_and_at_a_workers_own_port_are_watched_and_killed() {
    let cluster = Cluster::up(FLAGS);
    let worker = cluster.status().processes().iter().find(|it| it["role"] == "worker").cloned();
    let worker: SocketAddr = worker.unwrap()["address"].as_str().unwrap().parse().unwrap();
    let gateway = SocketAddr::new(worker.ip(), cluster.ports.first + 4);
    for address in [gateway, Port::Fast.at_worker(worker)] {
        let [mut watcher, mut operator] = [(); 2].map(|()| Raw::at(address));
        let mut clients = [(); 6].map(|()| Raw::at(address));
        clients.iter_mut().for_each(|it| assert_eq!(it.call("CLIENT SETNAME shop"), "+OK"));
        assert_eq!(watcher.call("MONITOR"), "+OK");
        for (number, client) in clients.iter_mut().enumerate() {
            client.call(&format!("SET gold {number}"));
            let line = watcher.read();
            assert!(line.ends_with(&format!(r#"] "SET" "gold" "{number}""#)), "{line}");
        }
        clients[0].send("BLPOP none 0");
        assert!(watcher.read().contains("BLPOP"));
        assert_eq!(operator.call("CLIENT KILL NAME shop"), ":6");
        assert!(clients[1..].iter_mut().all(Raw::is_closed));
        eventually("the list to drop them", || !operator.call("CLIENT LIST").contains("shop"));
    }
}

#[test]
fn redis_exporter_shows_true_figures() {
    let mut exporter = Command::new("prometheus-redis-exporter");
    if Command::new(exporter.get_program()).arg("-version").output().is_err() {
        return skip("prometheus-redis-exporter is not installed");
    }
    let cluster = Cluster::up(&format!("{FLAGS} --max-memory 64MiB"));
    let mut client = Raw::on(&cluster, 0, Port::Fast);
    client.call("SET a 1; SET b 1; SET c 1 EX 1000");
    let address = format!("127.0.0.2:{}", cluster.ports.first);
    exporter.args(["-redis.addr", &format!("127.0.0.10:{}", cluster.ports.first + 4)]);
    exporter.args(["-web.listen-address", &address]);
    let _exporter = Running::spawn(exporter);
    let wanted = [
        "\nredis_exporter_last_scrape_error{err=\"\"} 0\n",
        "\nredis_db_keys{db=\"db0\"} 3\n",
        "\nredis_db_keys_expiring{db=\"db0\"} 1\n",
        "\nredis_connected_clients 2\n",
        "\nredis_memory_max_bytes 6.7108864e+07\n",
        "\nredis_memory_used_rss_bytes ",
    ];
    eventually("the exporter's figures", || {
        let metrics = http(&address, "GET /metrics HTTP/1.0\r\n\r\n").unwrap_or_default();
        wanted.iter().all(|line| metrics.contains(line))
    });
}
