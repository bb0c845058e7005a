"""In C++ and C#, a replay of `run` admits a call that the first run refused. A credit then runs behind its failed debit.

Promise: "A second call on a session is refused. Queueing it could run a credit behind a failed debit" (P224), and a replay gives what the
action got before (P226).
Trigger: an action starts a debit on a queue, and a credit one frame later. The debit is still under way, so the credit is refused. The
debit fails, and the action logs the attempt. One rollback takes only that entry. With --control there is no rollback.
"""

import os
import signal
import subprocess

from rig.case import CONTROL, finish, forbid, need, until
from rig.client import DURABLE, PORT, answered, ask, is_other
from rig.cluster import Cluster, start
from rig.processes import spawn
from rig.programs import cpp, csharp

CPP = cpp("""
#include <iostream>
#include "tidemark.hpp"
int main(int, char **args) {
    tidemark::Client client(args[1]);
    tidemark::Session session = client.session();
    tidemark::Queue queue;
    int attempts = 0;
    auto pause = [&](const char *word) { if (attempts == 1) { std::cout << word << std::endl; std::cin.get(); } };
    auto ignore = [](const tidemark::Completion &) {};
    try {
        session.run([&](tidemark::Session &action) {
            attempts++;
            pause("begun");
            queue.execute(action, tidemark::command("DEBIT", "ann", 30), ignore);
            queue.poll();
            const char *credit = "sent";
            try { queue.execute(action, tidemark::command("INCRBY", "C++", 30), ignore); } catch (tidemark::Error &) { credit = "refused"; }
            pause(credit);
            while (queue.pending()) queue.poll(std::chrono::milliseconds(10));
            pause("answered");
            action.execute("RPUSH", "log", "tried");
            pause("logged");
        });
    } catch (tidemark::RollbackError &) { attempts++; }
    std::cout << attempts << std::endl;
}
""")
CSHARP = csharp("""
using System;
using Tidemark;
static class Case {
    static void Main(string[] args) {
        var queue = new CompletionQueue();
        int attempts = 0;
        Action<string> pause = word => { if (attempts == 1) { Console.WriteLine(word); Console.ReadLine(); } };
        try {
            new Client(args[0]).Session().Run(action => {
                attempts++;
                pause("begun");
                queue.Execute(action, "DEBIT", "ann", 30);
                queue.Poll();
                var credit = "sent";
                try { queue.Execute(action, "INCRBY", "C#", 30); } catch (TidemarkException) { credit = "refused"; }
                pause(credit);
                while (queue.Pending > 0) queue.Poll(10);
                pause("answered");
                action.Execute("RPUSH", "log", "tried");
                pause("logged");
            });
        } catch (RollbackException) { attempts++; }
        Console.WriteLine(attempts);
    }
}
""")
TIMES = ["--checkpoint-ms", 5000, "--max-loss-ms", 50000, "--lease-ms", 3000]
cluster = start(Cluster("c", "--shards", 1, "--workers", 1, "--on-crash", "rollback", *TIMES))


def commit() -> None:
    need(until(lambda: ask("SET", "ann", 0, port=DURABLE) == "OK", 30), "nothing was committed")


def attempts_of(*command: str) -> int:
    [worker] = cluster.pids("worker")
    program = spawn([*command, f"127.0.0.1:{PORT}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    # The worker's pause only makes sure that the debit outlasts one frame.
    steps = {"begun": signal.SIGSTOP, "refused": signal.SIGCONT, "answered": 0, "logged": 0 if CONTROL else signal.SIGKILL}
    for word, number in steps.items():
        need(program.stdout.readline().strip() == word, f"the program did not say {word}")
        os.kill(worker, number)
        if word != "begun":
            commit()
        print(file=program.stdin, flush=True)
    return int(program.stdout.readline())


attempts = [attempts_of(CPP), attempts_of("mono", CSHARP)]
need(CONTROL or min(attempts) > 1, "a rollback took nothing")
credits = {library: ask("GET", library, port=DURABLE) for library in ("C++", "C#")}
forbid(any(is_other(it, None) for it in credits.values()), f"both debits failed, and the credits are {credits}")
finish(any(answered(list(credits.values()))), f"both debits failed, and the credits are {credits}")
