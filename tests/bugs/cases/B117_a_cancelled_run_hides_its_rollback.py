"""If asyncio's `run` is cancelled after a rollback, the session is never told of its loss, and a wait confirms half a trade.

Promises: P4 and P69 (a session is told which operations it lost), P237 (a call may be cancelled at any moment).
Trigger: `asyncio.wait_for(session.run(trade), seconds)`, and one rollback that keeps the trade's debit and takes its credit.
The time runs out while the action is being run again, here in an `await` of its own.

The control does not cancel.
"""

import asyncio
import os
import signal

import tidemark
import tidemark.asyncio
from rig.case import CONTROL, finish, need, no_scene
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster

cluster = Cluster("c", "--shards", 4, "--workers", 1, "--on-crash", "rollback", "--checkpoint-ms", 500)
need(cluster.start(), "the cluster did not start")
[worker] = cluster.pids("worker")
assert ask("MSET", "ann", 100, "bob", 0, port=DURABLE) == "OK"


async def main() -> tuple[tuple[int, int], str]:
    async with tidemark.asyncio.Client(f"redis://127.0.0.1:{PORT}") as client:
        session, answers, again, price = await client.session(), [], asyncio.Event(), asyncio.Event()

        async def trade(action: tidemark.asyncio.Action) -> None:
            is_first = not answers
            left = await action.debit("ann", 30)
            if is_first:
                ask("GET", "ann", port=DURABLE)  # this only places the fault: the debit is committed by now
            else:
                again.set()
                await price.wait()
            answers.append((left, await action.incrby("bob", 30)))
            if is_first:
                os.kill(worker, signal.SIGKILL)

        running = asyncio.create_task(session.run(trade))
        try:
            await asyncio.wait_for(again.wait(), 20)
        except TimeoutError:
            no_scene("the rollback took nothing")
        if not CONTROL:
            running.cancel()
        price.set()
        await asyncio.wait([running])
        try:
            return answers[0], f"wait_committed gave {await session.wait_committed()}"
        except tidemark.TidemarkError as error:
            return answers[0], f"wait_committed raised {type(error).__name__}"


answers, told = asyncio.run(main())
purses = tuple(int(it) for it in ask("MGET", "ann", "bob", port=DURABLE))
finish(purses != answers and told.endswith("True"), f"the action was answered {answers}, {told}, and the purses hold {purses}")
