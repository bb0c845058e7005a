"""Clients that keep a cluster at work while a fault strikes."""

import os
import random
import time
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any

from .case import in_background, no_scene, say
from .client import DURABLE, FAST, Client, Command, fast, is_refused
from .cluster import Cluster
from .slots import key_on


def library(name: str) -> str:
    """The source of a library with one function, which has its name."""
    return f"#!lua name={name}\nredis.register_function('{name}', function() return '{name} ran' end)"


def load_keys(client: Client, keys: int, value_bytes: int) -> None:
    """Writes and commits `key:0`, `key:1` and so on, through the fast port."""
    value, step = os.urandom(value_bytes), max(1, min(1000, 1_000_000 // value_bytes))
    for first in range(0, keys, step):
        replies = client.many([("SET", f"key:{number}", value) for number in range(first, min(keys, first + step))])
        if set(replies) != {"OK"}:
            no_scene(f"could not load the data: {set(replies)}")
    if client("WAITAOF", 1, 0, 20000)[0] != 1:
        no_scene("the data was not committed")


class Overwrites:
    """Overwrites the keys of `load_keys` at a steady rate, so that the data stays the same size."""

    def __init__(self, client: Client, keys: int, value_bytes: int, bytes_per_s: float) -> None:
        self.runs, self.written_bytes = True, 0
        self.errors: list[str] = []
        self.thread = in_background(lambda: self._write(client, keys, os.urandom(value_bytes), bytes_per_s))

    def _write(self, client: Client, keys: int, value: bytes, bytes_per_s: float) -> None:
        due, step = time.time(), max(1, int(bytes_per_s) // 50 // len(value))
        while self.runs:
            replies = client.many([("SET", f"key:{random.randrange(keys)}", value) for _ in range(step)])
            self.written_bytes += replies.count("OK") * len(value)
            self.errors += [reply for reply in replies if reply != "OK"]
            due = max(due + step * len(value) / bytes_per_s, time.time() - 0.2)
            time.sleep(max(0, due - time.time()))

    def stop(self) -> None:
        self.runs = False
        self.thread.join(15)


class Probe:
    """Makes one small write after another."""

    def __init__(self, client: Client) -> None:
        self.errors: list[str] = []
        in_background(lambda: self._write(client))

    def _write(self, client: Client) -> None:
        while True:
            if is_refused(reply := client("INCR", f"probe:{random.randrange(1000)}")):
                self.errors.append(reply)
            time.sleep(0.05)


class Players:
    """Token sessions that count up on keys of these shards. `losses` has, for each ROLLBACK, the shards of what was lost."""

    def __init__(self, count: int, shards: Iterable[int], of: int, gateways: Sequence[int], pause: float = 0.01) -> None:
        self.keys, self.runs = [(shard, key_on(shard, of)) for shard in shards], True
        self.losses: list[list[int]] = []
        self.threads = [in_background(partial(self._play, gateways[number % len(gateways)], pause)) for number in range(count)]

    def _play(self, gateway: int, pause: float) -> None:
        client, verb = fast(gateway), "DO"
        token = client("SESSION", "NEW")
        done: list[int] = []
        while self.runs:
            if verb == "DO":
                shard, key = random.choice(self.keys)
            reply = client("SESSION", verb, token, "INCR", key)
            if isinstance(reply, list):
                token, verb = reply[0], "DO"
                done.append(shard)
            elif reply.startswith("ROLLBACK"):
                fields = dict(word.split("=") for word in reply.split()[1:3])
                kept = int(fields["kept"])
                self.losses.append(done[kept:])
                del done[kept:]
                token, verb = _acknowledge(client, fields["worldline"], token), "DO"
            else:
                verb = "RETRY"
            time.sleep(pause)

    def stop(self) -> None:
        self.runs = False
        for thread in self.threads:
            thread.join(10)


def _acknowledge(client: Client, worldline: str, token: bytes) -> Any:
    end = time.time() + 30
    while is_refused(reply := client("SESSION", "ACK", worldline, token)) and time.time() < end:
        time.sleep(0.2)
    return reply


def harm_of(name: str, setup: Sequence[Command], request: Sequence[Command], mode: str = "recover") -> tuple[bool, str]:
    """Whether a request costs a worker, a rollback or a bystander's durable write, and a line that says so."""
    cluster = Cluster(f"{name}-{mode}", "--shards", 4, "--workers", 2, "--on-crash", mode)
    assert cluster.start()
    sender, bystander = Client(FAST), Client(DURABLE)
    for command in setup:
        assert not is_refused(sender(*command))
    workers, worldline = set(cluster.pids("worker")), cluster.status()["worldline"]
    sender.send(*request)
    longest, errors, sent_at = 0.0, 0, time.time()
    while (began := time.time()) < sent_at + (14 if errors and mode == "rollback" else 5):
        errors += is_refused(bystander("INCR", f"gold:{random.randrange(100)}"))
        longest = max(longest, time.time() - began)
    cluster.healthy(30)
    killed, rollbacks = len(workers - set(cluster.pids("worker"))), cluster.status()["worldline"] - worldline
    cluster.kill()
    line = f"{name} ({mode}): {killed} killed, {rollbacks} rollbacks, a bystander waited {longest:.1f} s with {errors} errors"
    say(line)
    return bool(killed or rollbacks or errors), line


def any_harm(outcomes: Sequence[tuple[bool, str]]) -> tuple[bool, str]:
    return any(is_harmful for is_harmful, _ in outcomes), "; ".join(line for _, line in outcomes)
