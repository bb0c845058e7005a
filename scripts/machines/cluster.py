"""Starting, watching and stopping the cluster."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.request

from hosts import METRICS_PORT, start_time

COORDINATORS = 3
# `status` asks every node, so a large cluster is asked less often.
STATUS_EVERY_S = 0.5
STATUS_EVERY_S_PER_HOST = 0.004


def config(host, arguments):
    servers = host.all("server")
    lines = [
        f"shards = {arguments.shards or 8 * len(servers)}",
        f"workers = {arguments.workers}",
        f'dir = "{host.data}/tidemark"',
        "etcd = " + json.dumps([f"http://{member.address}:2379" for member in host.all("etcd")]),
        f'peer_secret_file = "{host.secrets}/peer-secret"',
        f'password_file = "{host.secrets}/password"',
        "[tuning]",
        *arguments.tuning,
    ]
    for node, server in enumerate(servers):
        lines += ["[[node]]", f"id = {node}", f'address = "{server.address}"']
        lines += [f'zone = "{server.zone}"'] if server.zone else []
    return "\n".join(lines) + "\n"


def start_etcd(host):
    """As docs/operations.md says to."""
    if subprocess.run(["sysctl", "-qw", "net.ipv4.tcp_rto_min_us=20000"], check=False).returncode:
        print("etcd will take 200 ms to resend a lost packet")
    members = ",".join(f"{rank}=http://{it.address}:2380" for rank, it in enumerate(host.all("etcd")))
    command = ["etcd", "--pre-vote", "--heartbeat-interval", 20, "--election-timeout", 100]
    command += ["--name", host.rank, "--data-dir", host.data / "etcd", "--initial-cluster", members]
    name, ip = host.address, socket.gethostbyname(host.address)
    command += ["--listen-peer-urls", f"http://{ip}:2380", "--initial-advertise-peer-urls", f"http://{name}:2380"]
    command += ["--listen-client-urls", f"http://{ip}:2379", "--advertise-client-urls", f"http://{name}:2379"]
    host.spawn("etcd", command)


def start(host, arguments):
    """starts etcd, the nodes and the probe; the watch host returns once the cluster is healthy"""
    host.config.write_text(config(host, arguments))
    if host.role == "etcd":
        start_etcd(host)
    elif host.role == "server":
        host.spawn("node", [host.tidemark, "node", "--config", host.config, "--id", host.rank])
    if host.role != "watch":
        return host.spawn_step("probe-send")
    host.spawn_step("probe-listen")
    failure = wait_until_healthy(host, arguments)
    host.spawn_step("watch-status")
    return failure


def status(host):
    """Whether the cluster is healthy, and the headline and problems that `tidemark status` prints."""
    command = [host.tidemark, "status", "--config", host.config]
    printed = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
    problems = [line.strip() for line in printed if line.startswith("  !")]
    summary = " ".join(printed[:1] + problems[:4]) + (f" ({len(problems)} problems)" if len(problems) > 4 else "")
    return summary.startswith("healthy"), summary


def wait_until_healthy(host, arguments):
    """on the watch host, waits until the cluster is healthy"""
    if host.role != "watch":
        return None
    began = time.monotonic()
    while True:
        is_healthy, summary = status(host)
        waited = time.monotonic() - began
        if is_healthy or waited > arguments.seconds:
            print(f"after {waited:.1f} s, {summary}")
            return not is_healthy
        time.sleep(0.5)


def watch_status(host, _):
    """(started by `start`) logs each change of the cluster's status"""
    last = None
    while True:
        _, summary = status(host)
        if summary != last:
            print(f"{time.time():.2f} {summary}")
        last = summary
        time.sleep(STATUS_EVERY_S + STATUS_EVERY_S_PER_HOST * len(host.lines))


def running(host):
    noted = (path.read_text().split() for path in host.pids.iterdir())
    return [int(pid) for pid, started in noted if start_time(pid) == started]


def stop(host, _):
    """kills all that `start` started"""
    for pid in running(host):
        os.kill(pid, signal.SIGKILL)
    while running(host):
        time.sleep(0.05)


def erase(host, arguments):
    """stops, and deletes the data, so that the next `start` founds a new cluster"""
    stop(host, arguments)
    for name in ("tidemark", "etcd"):
        shutil.rmtree(host.data / name, ignore_errors=True)


def is_leader(host):
    command = [host.tidemark, "metrics-token", "--config", host.config]
    token = subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()
    request = urllib.request.Request(f"http://{host.address}:{METRICS_PORT}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=5) as metrics:
        return any(line.startswith(b"tidemark_leader") and line.split()[-1] == b"1" for line in metrics)


def kill(host, arguments):
    """kills this server's workers, or its coordinator if that leads; its supervisor starts them again"""
    if host.role != "server" or (arguments.role == "leader" and not (host.rank < COORDINATORS and is_leader(host))):
        return
    role = {"worker": "worker", "leader": "coordinator"}[arguments.role]
    listed = json.loads((host.data / "tidemark" / "run" / f"node-{host.rank}.json").read_text())
    for process in listed["processes"]:
        if role in json.dumps(process["role"]).lower() and start_time(process["pid"]) == str(process["started"]):
            os.kill(process["pid"], signal.SIGKILL)
            print(f"{time.time():.2f} killed the {role} of node {host.rank}")


def cut_off(host, arguments):
    """on a zone's hosts, drops all packets to and from the other hosts for a while; it needs nftables"""
    if host.zone != arguments.zone:
        return
    table, me = f"inet tidemark_cut_{host.place}", socket.gethostbyname(host.address)
    others = ", ".join(socket.gethostbyname(line.address) for line in host.lines if line.zone != host.zone)
    rules = f"""table {table} {{
        set others {{ type ipv4_addr; elements = {{ {others} }}; }}
        chain in {{ type filter hook input priority 0; ip saddr @others ip daddr {me} drop; }}
        chain out {{ type filter hook postrouting priority 0; ip saddr {me} ip daddr @others drop; }}
    }}"""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        time.sleep(arguments.seconds)
    finally:
        subprocess.run(["nft", f"delete table {table}"], check=True)
