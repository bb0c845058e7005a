"""After a shard moves, a stock cluster client hears every message of its sharded channels twice, for good.

Promise: P82 (a subscriber gets each message exactly once, or is disconnected), P85 (ioredis's Cluster works unmodified).
Trigger: SSUBSCRIBE through a cluster client, and then any move of a shard off a worker that keeps others. Here a drained node
  is given shards again. There is no fault.

The subscriber here does what ioredis does. With --ioredis the real library is used, which needs node.
With --control no shard moves.
"""

import collections
import subprocess
import threading
import time

from rig.case import CONTROL, finish, need, no_scene, sys, until
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address
from rig.cluster import start_fleet
from rig.processes import spawn
from rig.slots import owners

IOREDIS = """
const { Cluster } = require("ioredis"); const [host, port, ...channels] = process.argv.slice(1);
const client = new Cluster([{ host, port }], { shardedSubscribers: true });
client.on("smessage", (channel, message) => console.log(channel, message));
client.once("ready", async () => {
  await new Promise((resolve) => setTimeout(resolve, 500));
  for (const channel of channels) await client.ssubscribe(channel);
  console.log("subscribed yes");
  setInterval(() => channels.forEach((key) => client.get(key)), 200); // Ordinary commands, whose MOVED refreshes its map.
});
"""
channels, heard = [f"room{n}" for n in range(24)], collections.Counter()
fleet = start_fleet(3, shards=12)
if fleet.run("drain", 2)[0] != 0:
    no_scene("the drain failed")


def listen(channel, at):
    connection = Client(at[1], at[0], 120)
    assert connection("SSUBSCRIBE", channel)[0] == b"ssubscribe"

    def read():
        try:
            while (push := connection.read())[0] == b"smessage":
                heard[channel, push[2].decode()] += 1
        except OSError:
            pass

    threading.Thread(target=read, daemon=True).start()


def counts(message):
    publisher = Client(DURABLE, address(0))
    for channel in channels:
        assert isinstance(publisher("SPUBLISH", channel, message), int)
    time.sleep(2)
    return collections.Counter(heard[channel, message] for channel in channels)


before, is_real = owners(channels), "--ioredis" in sys.argv
if is_real:
    node = spawn(
        ["node", "-e", IOREDIS, address(0), CLUSTER_DURABLE, *channels], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    threading.Thread(target=lambda: [heard.update([tuple(line.split())]) for line in node.stdout], daemon=True).start()
    need(until(lambda: heard["subscribed", "yes"], 20), "ioredis did not subscribe")
else:
    for channel in channels:
        listen(channel, before[channel])
if counts("first") != {1: len(channels)}:
    no_scene("before any move, not every message came once")

if not CONTROL:
    fleet.run("drain", "--undo", 2)
    need(until(lambda: owners(channels) != before, 60), "no shard moved")
time.sleep(8)
after = owners(channels)
moved = [channel for channel in channels if after[channel] != before[channel]]
for channel in [] if is_real else moved:
    listen(channel, after[channel])
seen = counts("second")
finish(
    seen[2] > 0,
    f"{len(moved)} of {len(channels)} channels moved; one message on each was then heard once on {seen[1]}, twice on {seen[2]}, "
    f"and never on {seen[0]}",
)
