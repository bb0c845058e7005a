"""Under the shipped service, the note of the disk's mount can go to a /var/tmp that systemd empties. A start without the disk then serves
an empty cluster.

Promise: P55, P1. Confirmed keys read as missing, and writes that it then confirms vanish when the disk is back.
Trigger: one node; /var/lib is a file system of its own, as in deploy/test.sh; /var/lib/tidemark is on another disk that
no mount unit covers, and that is late or absent at one start.

No systemd runs here. The node gets the mounts and environment that the unit asks for. --control has no `PrivateTmp`.
"""

import glob
import tempfile
from pathlib import Path

from rig.case import CONTROL, TMP, finish, no_scene, say
from rig.client import durable
from rig.cluster import Fleet
from rig.processes import sh

has_private_tmp = (
    any(line.strip() in ("PrivateTmp=true", "PrivateTmp=yes") for line in Path("deploy/tidemark.service").read_text().splitlines())
    and not CONTROL
)


def mount(how, point):
    sh(f"mount {how} {point}")


def unmount(point):
    sh(f"umount {point}")


etc, image = f"{TMP}/etc", f"{TMP}/disk.img"
sh(f"mkdir {etc} {TMP}/var-tmp && truncate -s 200M {image} && mkfs.ext4 -q {image}")
mount("-t tmpfs tmpfs", "/var/lib")
mount(f"--bind {TMP}/var-tmp", "/var/tmp")
sh("mkdir /var/lib/tidemark /var/lib/tidemark-notes")
mount(f"-o loop {image}", "/var/lib/tidemark")
fleet = Fleet("fleet", 1, shards=2)
fleet.config, fleet.nodes[0]["dir"] = f"{etc}/tidemark.toml", "/var/lib/tidemark"


def start():
    private = f"mount --bind {tempfile.mkdtemp(dir=TMP)} /var/tmp && " * has_private_tmp
    fleet.start(
        wrapper=[
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'{private}mount --bind -o ro {etc} {etc} && XDG_STATE_HOME=/var/lib/tidemark-notes exec "$@"',
            "sh",
        ]
    )
    return fleet.healthy(8)


if not start() or durable(0)("SET", "gold", 100) != "OK":
    no_scene("the cluster did not start")
say("notes in the unit's directory:", glob.glob("/var/lib/tidemark-notes/*/*"), "warnings:", fleet.log("WARN"))
fleet.stop()
unmount("/var/lib/tidemark")
if not start():
    finish(False, "without its disk the node waits")
gold, confirmed = durable(0)("GET", "gold"), durable(0)("SET", "sword", 1)
fleet.stop()
mount(f"-o loop {image}", "/var/lib/tidemark")
start()
finish(
    gold != b"100",
    f"without its disk the node was healthy, the confirmed gold was {gold}, and a durable SET gave {confirmed}; "
    f"with the disk back, that key is {durable(0)('GET', 'sword')}",
)
