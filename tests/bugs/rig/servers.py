"""Other people's servers: etcd, Redis and Valkey."""

import os
import shutil
from typing import Self

from .case import TMP, need, until
from .client import PORT, Client, ask, http
from .processes import kill_tree, spawn


def etcd_command(name: int, hosts: dict[int, str], directory: str) -> list[str]:
    """Runs one of the members that `hosts` lists."""
    everyone = ",".join(f"m{member}=http://{host}:2380" for member, host in hosts.items())
    clients, peers = f"http://{hosts[name]}:2379", f"http://{hosts[name]}:2380"
    return (
        f"etcd --pre-vote --name m{name} --data-dir {directory} --initial-cluster {everyone} --listen-peer-urls {peers} "
        f"--initial-advertise-peer-urls {peers} --listen-client-urls {clients} --advertise-client-urls {clients}"
    ).split()


class Etcd:
    """An etcd of one member, on a machine of its own."""

    port = 2379
    url = f"http://127.0.0.1:{port}"

    def start(self) -> Self:
        self.process = spawn(etcd_command(0, {0: "127.0.0.1"}, f"{TMP}/etcd"), f"{TMP}/etcd.out")
        need(until(self.answers, 30, 0.05), "etcd did not start")
        return self

    def answers(self) -> bool:
        return http(self.url + "/v3/kv/range", b'{"key":"AA=="}', 1)[0] == 200

    def kill(self) -> None:
        kill_tree(self.process)


def redis_server(port: int, *flags: object, program: str = "redis-server") -> Client:
    directory = f"{TMP}/redis-{port}"
    os.makedirs(directory, exist_ok=True)
    spawn([program, "--port", port, "--save", "", "--dir", directory, *flags], directory + ".out")
    need(until(lambda: ask("PING", port=port) == "PONG", 30, 0.05), f"{program} did not start")
    return Client(port)


def redis_cluster(ports: list[int]) -> list[Client]:
    """The masters of a Redis Cluster, which share the slots evenly."""
    masters = [redis_server(port, "--cluster-enabled", "yes") for port in ports]
    for index, master in enumerate(masters):
        master("CLUSTER", "ADDSLOTS", *range(16384 * index // len(ports), 16384 * (index + 1) // len(ports)))
        master("CLUSTER", "SET-CONFIG-EPOCH", index + 1)
    for port in ports[1:]:
        masters[0]("CLUSTER", "MEET", "127.0.0.1", port)
    need(until(lambda: all(b"cluster_state:ok" in master("CLUSTER", "INFO") for master in masters), 30), "the Redis Cluster did not form")
    return masters


def start_valkey() -> int:
    """Returns its port. Redis stands in where there is no Valkey."""
    port = PORT + 2000
    redis_server(port, program=shutil.which("valkey-server") or "redis-server")
    return port
