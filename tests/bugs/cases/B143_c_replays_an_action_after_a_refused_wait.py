"""In plain C, an action is still replayed if the call that was refused as busy is no command. A credit then runs behind its failed debit.

Promise: "An action whose own calls have overlapped is not replayed" (clients/README.md, rule 2; P224 and P226).
Trigger: an action starts a debit on a queue. One frame later it makes another call, and if that works, sends a credit. The debit is still
under way, so the call is refused. The debit fails, and the action logs the attempt. One rollback takes only that entry.
With --control the refused call is the credit itself, in each of its forms.
"""

import os
import signal
import subprocess

from rig.case import CONTROL, finish, forbid, need, until
from rig.client import DURABLE, PORT, answered, ask, is_other
from rig.cluster import Cluster, start
from rig.processes import spawn
from rig.programs import cpp

PROGRAM = cpp(r"""
#include <stdio.h>
#include <string.h>
#include "tidemark.h"
static int attempts;
static void wait_at(const char *word) { if (attempts == 1) { puts(word); fflush(stdout); getchar(); } }
int main(int count, char **args) {
    tidemark_client client;
    tidemark_session session;
    tidemark_queue queue;
    tidemark_completion done;
    tidemark_options options = {0};
    tidemark_status status;
    const char *call = args[count - 1];
    const tidemark_reply *reply;
    size_t ready;
    uint64_t issued;
    tidemark_bytes debit[] = {{"DEBIT", 5}, {"ann", 3}, {"30", 2}}, entry[] = {{"RPUSH", 5}, {"log", 3}, {"tried", 5}};
    tidemark_bytes credit[] = {{"INCRBY", 6}, {call, strlen(call)}, {"30", 2}};
    tidemark_command credits = {credit, 3};
    if (tidemark_connect(args[1], &options, &client) || tidemark_session_new(client, &session) || tidemark_queue_new(&queue)) return 1;
    tidemark_begin_action(session);
    do {
        attempts++;
        wait_at("begun");
        tidemark_start_execute(queue, session, debit, 3, 0);
        tidemark_poll(queue, 0, &ready);
        int is_answered = tidemark_next(queue, &done) == TIDEMARK_OK;
        status = !strcmp(call, "set_timeout") ? tidemark_set_timeout(session, 30000)
               : !strcmp(call, "issued") ? tidemark_issued(session, &issued)
               : !strcmp(call, "wait_committed") ? tidemark_wait_committed(session) : TIDEMARK_OK;
        if (status == TIDEMARK_OK)
            status = !strcmp(call, "chain") ? tidemark_chain(session, &credits, 1, &reply)
                   : !strcmp(call, "transaction") ? tidemark_transaction(session, &credits, 1, &reply)
                   : tidemark_execute(session, credit, 3, &reply);
        wait_at(status == TIDEMARK_BUSY ? "refused" : "sent");
        while (!is_answered && tidemark_next(queue, &done) != TIDEMARK_OK) tidemark_poll(queue, 10, &ready);
        wait_at("answered");
        tidemark_execute(session, entry, 3, &reply);
        wait_at("logged");
    } while ((status = tidemark_end_action(session)) == TIDEMARK_AGAIN);
    printf("%d\n", attempts + (status == TIDEMARK_ROLLBACK));
}
""")
TIMES = ["--checkpoint-ms", 5000, "--max-loss-ms", 50000, "--lease-ms", 3000]
cluster = start(Cluster("c", "--shards", 1, "--workers", 1, "--on-crash", "rollback", *TIMES))


def commit() -> None:
    need(until(lambda: ask("SET", "ann", 0, port=DURABLE) == "OK", 30), "nothing was committed")


def credit_behind(call: str) -> object:
    [worker] = cluster.pids("worker")
    program = spawn([PROGRAM, f"127.0.0.1:{PORT}", call], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    # The worker's pause only makes sure that the debit outlasts one frame.
    for word, number in {"begun": signal.SIGSTOP, "refused": signal.SIGCONT, "answered": 0, "logged": signal.SIGKILL}.items():
        need(program.stdout.readline().strip() == word, f"the program did not say {word}")
        os.kill(worker, number)
        if word != "begun":
            commit()
        print(file=program.stdin, flush=True)
    need(int(program.stdout.readline()) > 1, "a rollback took nothing")
    credit = ask("GET", call, port=DURABLE)
    forbid(is_other(credit, None), f"the debit failed, and the credit behind {call} is {credit}")
    return answered(credit)


calls = ("execute", "chain", "transaction") if CONTROL else ("wait_committed", "set_timeout", "issued")
paid = {call: credit_behind(call) for call in calls}
finish(any(paid.values()), f"every debit failed, and the credits are {paid}")
