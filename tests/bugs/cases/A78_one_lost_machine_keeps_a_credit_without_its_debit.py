"""P2, P3, P4, P8: if a trade's credit survives, so does its debit, and a session is told exactly what it lost.

A player debits Ann on shard X, reads a price on shard B, and credits Bob on shard C. X's machine is then killed. That is the only
fault, on three machines with 1 Gbit/s links and the default tuning. Bob keeps the gold, Ann has it back, and the session is
told that it kept nothing.

Before the kill there is only use: no pause, no cut, no slow disk.
  1. Somebody copies 16 MB of values on X. One of over 4 MiB ends X's stream (worker/src/mirrors/stream.rs, `MAX_PIECE_BYTES`) and
     makes X late. The mirror stops the old stream without asking X for a sign of life (mirrors/host.rs, `handle_stop`), and X then
     stands as UNBOUNDED until its new stream is recorded. The debit runs in that new stream.
  2. Somebody runs a read-only script of about 0.2 s on B, so B's mirror makes an offer too, which commits.
  3. The player's read, sent to B's cluster port, runs as the script ends. Another script keeps X busy meanwhile, which widens the
  window. The credit now commits before the debit does. The trade is repeated until that is seen, and the machine is then killed.

--control leaves out the read, and kills the machine at the same moment of the trade. --blackout kills all three machines.
"""

import os
import random
import shutil
import signal
import time

from rig.case import CONTROL, finish, no_scene, say, sys, until
from rig.client import WORKER_FAST, Err, PromptClient, committed_value, durable, next_token
from rig.cluster import Fleet, settle
from rig.network import link_speed
from rig.processes import signal_all
from rig.slots import tag_for

SHARDS, SECONDS = 6, 100
X, B, C = 2, 1, 0  # nodes. Node n's two workers have shards 2n and 2n + 1.
x, b, c, chat_room = (tag_for(shard, SHARDS) for shard in (2 * X, 2 * B, 2 * C, 2 * C + 1))
ann, price, bob = x + "ann", b + "price", c + "bob"
GOLD, COPIES = 1_000_000, [f"{x}copy{n}" for n in range(20)]


def trade_until_a_kill(name, end):
    """Returns the gold that there is afterwards, and what the last session is told."""
    fleet = Fleet(name, 3, shards=SHARDS, workers=2, copies=2).start()
    settle(fleet)
    if [(it["node"], it["worker"]) for it in fleet.status()["shards"]] != [divmod(n, 2) for n in range(SHARDS)]:
        no_scene("the layout is not the expected one")
    lost = [X, B, C] if "--blackout" in sys.argv else [X]
    doomed = fleet.processes(*lost)
    at_x, at_b, at_c, watcher = (
        PromptClient(X, WORKER_FAST),
        PromptClient(B, WORKER_FAST),
        PromptClient(C),
        PromptClient(C),
    )  # the player's connections
    uploader, other, chat, reporters = (
        PromptClient(X),
        PromptClient(C),
        PromptClient(B, WORKER_FAST),
        [PromptClient(C, WORKER_FAST + 1), PromptClient(B), PromptClient(C)],
    )
    uploader.many([("SET", x + "large", os.urandom(11 << 20)), ("SET", x + "medium", os.urandom(256 << 10))])
    durable(C).many([("SET", ann, GOLD), ("SET", price, 30), ("SET", bob, 0)])
    chat("PUBLISH", chat_room, "hello")

    def script(tag, ms):
        return "EVAL_RO", "local n = 0 for i = 1, ARGV[1] do n = n + i end return 1", 1, tag, int(ms * rounds_per_ms)

    def ms_of(command):
        start = time.time()
        other(*command)
        return (time.time() - start) * 1000

    rounds_per_ms = 1000
    rounds_per_ms = 1e6 / min(ms_of(script(b, 1000)) for _ in range(5))

    for count in range(1, 1000):
        uploader("DEL", x + "copy", *COPIES)
        uploader.commit_shard(x + "copy")
        time.sleep(0.3)
        token = at_c("SESSION", "NEW")
        uploader("COPY", x + "large", x + "copy")
        for key in COPIES:
            uploader("COPY", x + "medium", key)
        token = after_debit = next_token(at_x("SESSION", "DO", token, "DEBIT", ann, 30))
        if not CONTROL:
            at_b.begin("SESSION", "DO", token, "GET", price)
        uploader.begin("SESSION", "DO", next_token(uploader("SESSION", "DO", uploader("SESSION", "NEW"), "GET", ann)), *script(x, 250))
        # Other traffic. It sees to it that B's worker finds news for its cluster clients in the turn that runs the long script.
        other("SET", c + "other", 1)
        other.commit_shard(c + "other")
        reporters[0].begin(*script(chat_room, 3))
        time.sleep(0.0005)
        chat.begin("PUBLISH", chat_room, "hello")
        time.sleep(0.0005)
        reporters[1].begin(*script(b, 6))
        time.sleep(0.002)
        reporters[2].begin(*script(b, random.uniform(200, 260)))
        reporters[1].read()
        time.sleep(0.001)
        watcher.begin("SESSION", "WAIT", 5000, after_debit)
        other("SET", c + "other", 1)
        other.commit_shard(c + "other")
        if not CONTROL:
            token = next_token(at_b.read())
        reporters[2].read()
        token = next_token(at_c("SESSION", "DO", token, "INCRBY", bob, 30))
        is_confirmed = at_c.commit_shard(bob, 20 if CONTROL else 5000)
        if (is_confirmed or CONTROL) and not watcher.has_reply(0.004) or time.time() > end:
            break
        for connection in (watcher, uploader, reporters[0], chat):
            connection.read()

    signal_all(doomed, signal.SIGSTOP)
    fleet.kill(*lost)
    say(f"trade {count}: killed with the credit {'committed' if is_confirmed else 'answered'}")
    if C in lost:
        fleet.start()
    until(lambda: fleet.status()["worldline"] > 1, 20)
    gold = committed_value(C, ann) + committed_value(C, bob)
    told = PromptClient(C)("SESSION", "INFO", token)
    told = " ".join(told.split()[:4]) if isinstance(told, Err) else "no loss"
    say(f"{gold - GOLD:+} gold; the session is told: {told}")
    fleet.kill()
    shutil.rmtree(fleet.dir)
    return gold, told


link_speed([X, B, C], 1000)
end, outcomes = time.time() + SECONDS, []
while time.time() < end and len(outcomes) < 6 and not any(gold > GOLD for gold, _ in outcomes):
    outcomes.append(trade_until_a_kill(f"fleet-{len(outcomes)}", end))
gold, told = max(outcomes)
finish(
    gold > GOLD,
    f"kill {len(outcomes)} made {gold - GOLD} gold: a credit survived its debit, and the session was told {told}"
    if gold > GOLD
    else f"{len(outcomes)} kills made no gold",
)
