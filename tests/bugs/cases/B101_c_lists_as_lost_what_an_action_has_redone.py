"""After an action has come through a rollback, `tidemark_get_rollback` still lists its commands as lost. They are committed.

Promises: `run` acknowledges the rollback, P69 and P4 (told exactly, until it is acknowledged). With no rollback that awaits
acknowledgement, `tidemark_get_rollback` returns TIDEMARK_NOTHING.
Trigger: one rollback, which a command of an action is the first to hear of. A game that later asks whether there is a loss,
as after any failed call, and redoes what is listed, then debits twice.

In the control, `tidemark_end_action` is the first to hear of the rollback.
"""

import os
import signal
import subprocess

from rig.case import CONTROL, finish, need, no_scene, until
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster
from rig.processes import spawn
from rig.programs import cpp

PROGRAM = cpp(r"""
#include <cstdio>
#include "tidemark.h"
int main(int count, char **args) {
    tidemark_client client; tidemark_session session; tidemark_status ending; tidemark_rollback rollback; int attempts = 0;
    if (tidemark_connect(args[1], NULL, &client) || tidemark_session_new(client, &session)) return 2;
    tidemark_bytes debit[] = {{"DEBIT", 5}, {"ann", 3}, {"30", 2}}, credit[] = {{"INCRBY", 6}, {"bob", 3}, {"30", 2}};
    auto roll_back = [&] { if (attempts == 1) { puts("roll back"); fflush(stdout); getchar(); } };
    tidemark_begin_action(session);
    do {
        attempts++;
        if (tidemark_execute(session, debit, 3, NULL)) continue;
        if (count == 2) roll_back();
        tidemark_execute(session, credit, 3, NULL);
        if (count > 2) roll_back();
    } while ((ending = tidemark_end_action(session)) == TIDEMARK_AGAIN);
    printf("%d %d %zu\n", ending, attempts, tidemark_get_rollback(session, &rollback) == TIDEMARK_OK ? rollback.lost->length : 0);
}
""")

cluster = Cluster("c", "--shards", 4, "--workers", 1, "--on-crash", "rollback", "--checkpoint-ms", 2000, "--max-loss-ms", 10000)
need(cluster.start() and cluster.healthy(), "the cluster did not start")
[worker], before = cluster.pids("worker"), cluster.status()["worldline"]
assert ask("SET", "ann", 100, port=DURABLE) == "OK"
program = spawn([PROGRAM, f"127.0.0.1:{PORT}", *["control"] * CONTROL], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert program.stdout.readline() == "roll back\n"
os.kill(worker, signal.SIGKILL)
assert until(lambda: cluster.status()["worldline"] > before, 20) and cluster.healthy()
ending, attempts, listed = map(int, program.communicate("\n", 30)[0].split())
if ending or attempts < 2:
    no_scene(f"the action ended with status {ending} after {attempts} attempts")
purses = [int(ask("GET", key, port=DURABLE)) for key in ("ann", "bob")]
finish(listed > 0, f"the action was committed, the purses hold {purses}, and tidemark_get_rollback lists {listed} of its commands as lost")
