"""Machines that run `tidemark node`. Each has one disk for all that it keeps: shards, store and any member of etcd."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

import goods
import pools
from check import Checker
from cluster import Disk, Etcd, Pid, children_of, host, kill, pause, send_signal, sh
from guide import PASSWORD, PEER_SECRET, SECRETS
from letter import same
from machines import Machines
from record import Load, read_lists

PORT = 9000


class Fleet(Machines):
    """`settings` are those of the config's top level. Use it in a `with`, which ends every process and frees the disks."""

    def __init__(self, binary, root, nodes, etcd=False, tuning={}, disk_bytes=1 << 30, hosts=None, zones={}, **settings):
        os.makedirs(root)
        self.binary, self.root, self.tuning, self.running, self.environment = binary, root, tuning, {}, {}
        self.settings = dict(shards=8, workers=1, founders=nodes, port=PORT) | settings
        self.hosts, self.zones = dict(enumerate(hosts or map(host, range(nodes)))), zones
        self.disks = [Disk(f"{root}/{n}.img", f"{root}/disk-{n}", disk_bytes) for n in range(nodes)]
        for name, secret in [("password", PASSWORD), ("peer-secret", PEER_SECRET)]:
            with open(f"{root}/{name}", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
                file.write(secret)
        self.etcd = None
        if etcd:
            for member in range(3):
                os.mkdir(f"{self.disks[member].path}/etcd", 0o700)
                os.symlink(f"{self.disks[member].path}/etcd", f"{root}/etcd-{member}")
            self.etcd, self.settings["etcd"] = Etcd(root), Etcd.URLS.split(",")
        self.configure()

    def configure(self):
        """Writes the config again. A node reads it when it next starts."""
        lines = lambda table: "".join(f"{name} = {json.dumps(value)}\n" for name, value in table.items())
        config = f"{SECRETS}{lines(self.settings)}[tuning]\n{lines(self.tuning)}"
        for node, address in self.hosts.items():
            zone = dict(zone=self.zones[node]) if node in self.zones else {}
            config += "[[node]]\n" + lines(dict(id=node, address=address, dir=f"{self.disks[node].path}/tidemark", **zone))
        with open(f"{self.root}/new.toml", "w") as file:
            file.write(config)
        os.rename(f"{self.root}/new.toml", f"{self.root}/tidemark.toml")
        super().__init__(self.binary, f"{self.root}/tidemark.toml")

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        for disk in self.disks:
            disk.thaw()
        self.kill()
        for member in range(3) if self.etcd else []:
            self.etcd.stop(member)
        for disk in self.disks:
            disk.unmount()
            if not failure:
                os.remove(disk.image)

    def members(self, nodes):
        return [node for node in nodes if self.etcd and node < 3]

    def start(self, *nodes):
        for member in self.members(nodes or self.hosts):
            if self.etcd.members[member].poll() is not None:
                self.etcd.start(member)
        for node in nodes or self.hosts:
            with open(f"{self.root}/node-{node}.log", "ab") as log:
                command = [self.binary, "node", "--config", self.path, "--id", str(node)]
                self.running[node] = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | self.environment)
        return self

    def stop(self, *nodes, apart=lambda: 0):
        """Stops them cleanly, `apart()` seconds from one another."""
        stopping = [self.running[node] for node in nodes or self.running]
        for process in stopping:
            process.terminate()
            time.sleep(apart())
        same([process.wait(120) for process in stopping], [0] * len(stopping))
        self.running = {node: process for node, process in self.running.items() if process not in stopping}

    def processes(self, nodes):
        supervisors = [Pid(self.running[node].pid) for node in nodes]
        return supervisors + [child for supervisor in supervisors for child in children_of(supervisor)]

    def kill(self, *nodes):
        nodes = nodes or list(self.running)
        pause([self.running[node].pid for node in nodes])
        kill(self.processes(nodes))
        for node in nodes:
            self.running.pop(node).wait()

    def power_off(self, *nodes):
        """What was not synced is lost. The disks are mounted again, and the machines stay off."""
        nodes = nodes or list(self.running)
        send_signal(self.processes(nodes), signal.SIGSTOP)
        for node in nodes:
            self.disks[node].cut_power()
        self.kill(*nodes)
        for member in self.members(nodes):
            self.etcd.stop(member)
        for node in nodes:
            self.disks[node].unmount()
            self.disks[node].mount()

    def snapshot(self, node):
        """Returns a function that puts the disk back as it is now, once its machine is off."""
        disk = self.disks[node]
        disk.freeze()
        sh("cp", "--sparse=always", disk.image, f"{disk.image}.old")
        disk.thaw()

        def put_back():
            disk.unmount()
            os.rename(f"{disk.image}.old", disk.image)
            disk.mount()

        return put_back

    def empty(self, node):
        """Of a machine that is off. Its member of etcd is left alone."""
        shutil.rmtree(f"{self.disks[node].path}/tidemark")

    def empty_etcd(self):
        """What the guide says to do if etcd's members disagree."""
        for member in range(3):
            self.etcd.stop(member)
        for member in range(3):
            shutil.rmtree(f"{self.disks[member].path}/etcd/member")
            self.etcd.start(member)

    def run(self, *arguments):
        done = subprocess.run([self.binary, *map(str, arguments), "--config", self.path], capture_output=True, text=True, timeout=300)
        assert done.returncode == 0, done

    def wait_healthy(self, seconds=30):
        try:
            return super().wait_healthy(seconds)
        except AssertionError as error:
            error.add_note(f"load average {os.getloadavg()[0]:.0f}, problems: {self.status().get('problems', [])[:5]}")
            raise


@contextmanager
def recorded(fleet, seed, is_lossless=False, proofs=(), with_goods=False, more=lambda load: []):
    """Keeps every kind of client at work during the body, and then checks what they recorded. The body may add to the
    history that it is given. Each of `proofs` is something that the checker must have counted."""
    fleet.wait_healthy()
    started = time.monotonic()
    load = Load(fleet, seed, more=lambda load: pools.clients(load) + (goods.sessions(load) if with_goods else []) + more(load))
    history = dict(sessions=load.sessions, statuses=load.statuses, backups=[], max_loss_s=1, op_timeout_s=3, calm=[], goods=[])
    try:
        time.sleep(1.5)
        yield history
        fleet.wait_healthy()
        time.sleep(2)
    finally:
        load.stopping.set()
    load.stop()
    history.update(lists=read_lists(fleet), goods=[goods.read_goods(fleet, load.tags), *history["goods"]])
    if is_lossless:
        history.update(calm=[(started, time.monotonic())], lossless_from=started)
    checker = Checker(history)
    checker.report()
    assert not checker.violations, checker.violations[0]
    for proof in ["operations survived", "durable DO answered", *proofs]:
        assert checker.counts[proof], f"the run proves little, with no {proof}"
