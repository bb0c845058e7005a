"""Machines that run a node, and perhaps a member of etcd, as in docs/operations.md. Also the scenes that several cases play on them."""

import json
import os
import shutil
import signal
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

from .case import CONTROL, TMP, finish, need, no_scene, say, too_slow, until
from .client import DURABLE, Client, Err, address, durable, is_refused
from .cluster import LEASE, Fleet, Settings
from .disks import copy
from .network import between, nft
from .processes import Process, kill_tree, sh, signal_all, spawn, tree
from .servers import Etcd, etcd_command
from .slots import keys_by_shard
from .stalls import Stalls

_FIRST_GROUP = 2000
_PRIORITY = -15


class Machines(Fleet):
    def __init__(
        self,
        count: int,
        tuning: Settings | None = None,
        members: Sequence[int] = (0, 1, 2),
        zones: Iterable[object] | None = None,
        **settings: Any,
    ) -> None:
        self.member_hosts = {node: address(node) for node in members}
        self.members: dict[int, Process] = {}
        if members:
            settings["etcd"] = [f"http://{address(node)}:2379" for node in members]
        # etcd cannot be told which address to connect from, so each member runs in a group that stands for its machine.
        sources = "".join(f"meta skgid {_FIRST_GROUP + node} ip saddr 127.0.0.1 snat to {address(node)}; " for node in members)
        nft(f"table ip members {{ chain sources {{ type nat hook postrouting priority 100; {sources}}}; }}")
        super().__init__("fleet", count, tuning, **settings)
        for node, zone in enumerate(zones or []):
            self.nodes[node]["zone"] = f"zone-{zone}"

    def switch_on(self, *nodes: int) -> Self:
        for node in nodes or self.member_hosts:
            if node in self.member_hosts and node not in self.members:
                command = etcd_command(node, self.member_hosts, f"{self.dir}/{node}/etcd")
                self.members[node] = spawn(command, f"{self.dir}/etcd-{node}.out", group=_FIRST_GROUP + node)
        return self.start(*nodes)

    def kill_etcd(self, *nodes: int) -> None:
        for node in nodes or list(self.members):
            if node in self.members:
                kill_tree(self.members.pop(node))

    def processes(self, *nodes: int) -> list[int]:
        return super().processes(*nodes) + [pid for node in nodes if node in self.members for pid in tree(self.members[node])]

    def switch_off(self, *nodes: int) -> None:
        signal_all(self.processes(*nodes), signal.SIGSTOP)
        self.kill_etcd(*nodes)
        for node in set(nodes) & set(self.running):
            self.kill(node)


class Blackout(Machines):
    """Machine 0 has the store, is snapshotted, and comes back from that snapshot after a blackout."""

    def __init__(self, count: int, shards: int = 8, members: Sequence[int] = (), **settings: Any) -> None:
        super().__init__(count, members=members, shards=shards, **settings)
        self.keys = keys_by_shard(shards)

    def be_healthy(self, when: str) -> None:
        if not self.healthy(60):
            no_scene(f"the cluster was not healthy {when}: {self.complaints()[:4]}")

    def witnesses(self) -> Any:
        lines = self.log("witnesses of the store are now")
        return json.loads(lines[-1].split("now nodes ")[1]) if lines else None

    def write(self, value: str) -> None:
        commands = [("SET", key, value) for key in self.keys]
        need(until(lambda: set(durable(0).many(commands)) == {"OK"}, 20), "the cluster took no writes")

    def read(self, keys: Sequence[str] = ()) -> list[Any]:
        try:
            return Client(DURABLE, address(0), 15).many([("GET", key) for key in keys or self.keys])
        except OSError as error:
            return [Err(error)] * len(keys or self.keys)

    def stop_in_turn(self) -> None:
        for node in sorted(self.running, reverse=True):
            self.stop(node)
            time.sleep(0.3)
        self.kill_etcd()
        say("stopped in turn, which left the witnesses", self.witnesses())

    def snapshot(self, node: int) -> None:
        copy(f"{self.dir}/{node}", f"{TMP}/snapshot-{node}")

    def put_back(self, node: int) -> None:
        shutil.rmtree(f"{self.dir}/{node}")
        os.rename(f"{TMP}/snapshot-{node}", f"{self.dir}/{node}")

    def confirm_and_black_out(self) -> None:
        self.write("confirmed")
        time.sleep(2)
        self.be_healthy("before the blackout")
        say("healthy, with every write confirmed, and the witnesses", self.witnesses())
        self.switch_off(*self.running)

    def judge(self) -> None:
        """An error keeps the promise, since the cluster may refuse to serve. An older value does not."""
        is_healthy, values = self.healthy(25), self.read()
        lost = sum(value != b"confirmed" and not is_refused(value) for value in values)
        status = "healthy" if is_healthy else str(self.complaints()[:2] or self.run("status")[1])[:400]
        kept = values.count(b"confirmed")
        finish(lost, f"{lost} of {len(values)} confirmed writes were replaced by older values, {kept} were kept, and status says {status}")


def go_ahead_of_other_work() -> None:
    """For a scene with one sick machine or zone. The rest must not wait for a processor, or they would be sick too.

    Call it before starting them. Where the kernel shares time by session, a process's own priority counts only within that.
    """
    with suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, _PRIORITY)
        if (session := Path("/proc/self/autogroup")).exists():
            session.write_text(str(_PRIORITY))


def need_sound(others: Stalls) -> None:
    """A machine is sick only beside prompter ones. Gives no verdict if those were held up for half of what makes one sick."""
    if (starved := others.longest_within(16 * LEASE)) >= LEASE:
        too_slow(f"a machine that should be sound was held up for {starved:.1f} s of {16 * LEASE:.0f} s")


def lose_large_packets(is_leader: bool) -> None:
    """One machine of five loses every packet of over 1,400 bytes, or in the control every packet. Finishes the case."""
    go_ahead_of_other_work()
    sh("ip link set lo mtu 1500")
    machines, keys = Machines(5, members=(), etcd=[Etcd().start().url], shards=128, copies=2, workers=2).start(), keys_by_shard(128)
    need(machines.healthy(40), "the cluster did not start")

    def confirmed() -> int:
        return Client(DURABLE, address(3), 20).many([("SET", key, "x" * 100) for key in keys]).count("OK")

    need(confirmed() == 128, "the cluster took no writes")
    bad = machines.status()["leader"] if is_leader else 4
    between([bad], set(range(5)) - {bad}, f"meta length > {0 if CONTROL else 1400} drop")
    began, counts = time.time(), []
    while time.time() < began + (20 if CONTROL else 45):
        counts.append(confirmed())
        time.sleep(0.5)
    say(f"slow = {machines.status().get('slow')}, rollbacks = {len(machines.log('rolling back'))},", machines.complaints()[:1])
    serving = max(counts[-3:])
    finish(serving < 128, f"{time.time() - began:.0f} s after node {bad} began to lose packets, {serving} of 128 shards confirm a write")


def zones_after_pauses(shards: int) -> Machines:
    """Six machines, of which number n is in zone n % 3. Except in the control, zone 2 has been paused twice, and so counts as sick."""
    machines = Machines(6, members=(), zones=[0, 1, 2] * 2, shards=shards).start()

    def rest() -> None:
        time.sleep(2)
        need(machines.healthy(), "the cluster is not healthy")
        time.sleep(2)

    rest()
    for seconds in () if CONTROL else (2, 7):
        signal_all(machines.processes(2, 5), signal.SIGSTOP)
        time.sleep(seconds)
        signal_all(machines.processes(2, 5), signal.SIGCONT)
        rest()
    time.sleep(3)
    return machines
