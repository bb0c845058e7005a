"""Disks that go bad under a running node: rot that only reading can find, and a disk that stays full."""

import glob
import itertools
import mmap
import os
import shutil
import time

from cluster import Disk, kill, sh, until
from letter import A, B, rule, same
from record import tags_of

SCRUB_S = 30
# One is large enough for its shard's own file, and the other small enough for the spool.
VALUES = {A: "large value " * 10_000, B: "small value " * 4}


def move_to_disks(cluster):
    cluster.stop()
    shutil.rmtree(cluster.dir)
    disks = [Disk(f"{cluster.dir}-{n}.img", f"{cluster.dir}/node-{n}") for n in range(cluster.nodes)]
    cluster.start().wait_healthy()
    return disks


def places(disk, text):
    """Where `text` lies on the device, beneath the file system and its cache."""
    with open(disk.image, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as image:
        found, end = [], 0
        while True:
            try:
                start = file.seek(end, os.SEEK_DATA)
            except OSError:
                return found
            end = file.seek(start, os.SEEK_HOLE)
            while (start := image.find(text.encode(), start + 1, end)) >= 0:
                found.append(start)


def rot(disk, text):
    """Flips a bit wherever `text` is. No file's size, inode or time changes."""
    sh("sync", "-f", disk.path)
    assert (found := places(disk, text)), f"{disk.path} does not hold {text!r}"
    with open(disk.image, "r+b") as image:
        for place in found:
            os.pwrite(image.fileno(), bytes([ord(text[0]) ^ 1]), place)


def rot_each_disk_in_turn(cluster):
    """Every byte that was first written is spoiled in the end, so only what the scrub wrote again can be read back."""
    disks, c = move_to_disks(cluster), cluster.connect()
    for count, (key, value) in enumerate(VALUES.items(), 1):
        same([c.call("SET", key, value), c.call("SESSION", "WAIT", 5000)], ["OK", count])
    time.sleep(1)
    for disk in disks:
        for value in VALUES.values():
            rot(disk, value[:24])
        for value in VALUES.values():
            until(lambda: places(disk, value[:24]) or time.sleep(0.5), SCRUB_S, f"the {value[:11]} to be back on {disk.path}")
        time.sleep(1)
        same(cluster.wait_healthy()["worldline"], 1)
    assert any("could not be read back" in open(path).read() for path in glob.glob(f"{cluster.dir}/logs/*"))
    cluster.destroy()
    for disk in disks:
        disk.unmount()
        disk.mount()
    c = cluster.start().connect()
    assert {key: c.call("GET", key) for key in VALUES} == VALUES, "a value came back changed"


@rule(shards=2, workers=1)
def rot_in_the_only_copy_is_found_and_written_again_from_memory(cluster):
    rot_each_disk_in_turn(cluster)


@rule(shards=2, nodes=3, copies=2, workers=3)
def rot_in_each_of_three_copies_is_found_and_repaired(cluster):
    rot_each_disk_in_turn(cluster)


@rule(nodes=4, copies=2, workers=4)
def a_disk_that_stays_full_gives_its_copies_to_a_spare_node(cluster):
    disks, tags, counts = move_to_disks(cluster), tags_of(cluster), itertools.count(1)
    c = cluster.connect()

    def is_healthy_after_a_write():
        same([c.call("RPUSH", tag, "x" * 40_000) for tag in tags], [next(counts)] * len(tags))
        return cluster.status()["healthy"]

    disks[1].fill()
    until(lambda: not is_healthy_after_a_write(), 15, "`status` to notice")
    until(lambda: is_healthy_after_a_write() and all(shard["node"] != 1 for shard in cluster.status()["shards"]), 40, "a move")
    written = next(counts) - 1
    same(c.call("SESSION", "WAIT", 5000), written * len(tags))
    disks[1].free()
    kill(cluster.pids(role="worker"))
    cluster.wait_healthy()
    same([cluster.connect().call("LLEN", tag) for tag in tags], [written] * len(tags))
