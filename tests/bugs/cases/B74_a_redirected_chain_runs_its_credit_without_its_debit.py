"""On a cluster port, a chain that is redirected runs as loose commands. The debit fails, the credit commits, and EXEC says "discarded".

Promise: P73, a chain is whole or absent. P74: nothing runs after a failed condition. P31, for a token's transaction.
Each pipeline has the chain as one command, and then as MULTI CHAIN, which is refused and whose steps must not run.

Trigger: no fault, and no broken connection.
- redis-py: the pipeline goes to the first key's worker, and that shard has moved since the client last used it.
- ioredis: nothing at all. It does not know DEBIT, so it routes the pipeline by the credit's key, which another worker has.

--control leaves out the move, and gives ioredis two keys of one worker. ioredis is tried only if node finds it.
"""

import shutil
import subprocess
import time

import redis
from rig.case import CONTROL, finish, no_scene, say
from rig.client import CLUSTER_DURABLE, DURABLE, Client, address, chain_of
from rig.cluster import start_fleet
from rig.slots import key_at, slots, workers

IOREDIS = """
const [host, port, payer, payee] = process.argv.slice(1), client = new (require("ioredis").Cluster)([{ host, port: +port }]);
client.pipeline().call("CHAIN", 3, "DEBIT", payer, 500, 3, "INCRBY", payee, 500).call("MULTI", "CHAIN").call("DEBIT", payer, 500).incrby(payee, 500).call("EXEC").exec()
  .then(all => { console.log(JSON.stringify(all.map(([error, reply]) => error ? error.message.split(" ")[0] : reply))); process.exit(0); });
"""

fleet = start_fleet(3, 12)
ranges, judge = slots(0, CLUSTER_DURABLE), Client(DURABLE, address(0))
first, second, third = workers(ranges)
broken = []


def check_trade(name, payer, payee, replies):
    purses = [int(gold) for gold in judge("MGET", payer, payee)]
    say(name, "got", replies, "and the purses hold", purses)
    if purses != [100, 0]:
        broken.append(f"{name} paid 500 out of a purse of 100, and left {purses}")


payer, payee = key_at(ranges, first, "ann"), key_at(ranges, first if CONTROL else second, "bob")
judge("MSET", payer, 100, payee, 0)
done = shutil.which("node") and subprocess.run(
    ["node", "-e", IOREDIS, address(0), str(CLUSTER_DURABLE), payer, payee], capture_output=True, text=True, timeout=30, check=False
)
if done and done.returncode == 0:
    check_trade("ioredis's chain, with no move,", payer, payee, done.stdout.strip())

payer, payee, counter = key_at(ranges, third, "cat"), key_at(ranges, second, "dan"), key_at(ranges, third, "wins")
judge("MSET", payer, 100, payee, 0)
clients = [redis.RedisCluster(address(0), CLUSTER_DURABLE) for _ in range(2)]
if not CONTROL:
    if fleet.run("drain", 2)[0] != 0:
        no_scene("the drain failed")
    time.sleep(0.3)


def pipeline(client, key, *commands):
    batch = client.pipeline(transaction=False)
    for command in commands:
        batch.execute_command(*command, target_nodes=client.get_node_from_key(key))
    try:
        return [str(reply)[:21] for reply in batch.execute(raise_on_error=False)]
    except redis.exceptions.RedisClusterException as error:
        if CONTROL:
            raise
        return repr(error)


steps = ("DEBIT", payer, 500), ("INCRBY", payee, 500)
check_trade("redis-py's chain", payer, payee, pipeline(clients[0], payer, chain_of(*steps), ("MULTI", "CHAIN"), *steps, ("EXEC",)))

transaction = [("SESSION", "DO", judge("SESSION", "NEW"), "TRANSACTION", 2, "INCR", counter)]
say("redis-py's transaction got", pipeline(clients[1], counter, *transaction), "and its repeat", judge.many(transaction)[-1][1])
if judge("GET", counter) != b"1":
    broken.append(f"a token's transaction, sent twice with one token, ran {int(judge('GET', counter))} times")
finish(bool(broken), "; ".join(broken) or "no chain ran in part, and the token's transaction ran once")
