# Expected to fail: open bug B655.
"""`changes --to` a time that the archive has not reached gives only part of that span, with status 0 and no word.

Promise: docs/archive.md, "This prints a line of JSON for each change, with both times included". `restore --at` warns in the same place.
A job that reads one span after another loses the rest for good, since its next span begins later. Waiting, failing or warning would do.

Trigger: the store takes no writes for six seconds of sales. A report is run up to that moment, and the next one from there.

With --control the archive has caught up before the first report.
"""

import json
import subprocess
import threading
import time

from rig.archives import archiving, catches_up, now
from rig.case import BIN, CONTROL, finish, need
from rig.cluster import Fleet
from rig.s3 import Answer, Proxy, refusal, request, start_minio

takes_writes = threading.Event()


def treat(method: str, target: str, body: bytes, headers: dict[str, str]) -> Answer:
    return request(method, target, body, headers) if method == "GET" or takes_writes.is_set() else refusal(503, "SlowDown")


def report(since: str, until: str) -> set[str]:
    done = subprocess.run([BIN, "changes", url, "--from", since, "--to", until], capture_output=True, text=True, timeout=90, check=False)
    if done.returncode or done.stderr:
        finish(False, f"it says: {done.stderr.strip()}")
    return {line["key"] for line in map(json.loads, done.stdout.splitlines()) if line["op"] == "set"}


url = start_minio()
takes_writes.set()
Proxy(treat)
fleet = archiving(Fleet("fleet", 1, shards=4, archive=url).start())
client, began = fleet.client(), now()
takes_writes.clear()
for sale in range(60):
    need(client("SET", f"sale:{sale}", 1) == "OK", "a sale failed")
    time.sleep(0.1)
midnight = now()
threading.Timer(0 if CONTROL else 2, takes_writes.set).start()
need(not CONTROL or catches_up(fleet) and catches_up(fleet), "the archive stands still")
first = report(began, midnight)
need(catches_up(fleet) and catches_up(fleet) and catches_up(fleet), "the archive stands still")
second = report(midnight, fleet.status()["archive"]["time"])
finish(len(first | second) < 60, f"of 60 confirmed sales, two adjoining reports have {len(first)} and {len(second)}, and neither complained")
