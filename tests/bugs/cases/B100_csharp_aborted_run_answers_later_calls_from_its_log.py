"""After a C# thread is aborted in `Run`, the session's next command can get an old reply, and not run. A wait then confirms it.

Promises: a C# thread may be aborted at any moment, P69 (a reply goes to the call that asked), P4, P1.
Trigger: a watchdog aborts a thread whose `Run` waits for its commit in an outage, and the outage ends in a rollback. The player then
buys the same thing again. With no fault, an abort just after `tidemark_begin_action` leaves the action open too, and every later
`Run` fails as busy.

The control aborts nothing.
"""

import os
import signal
import subprocess

from rig.case import CONTROL, finish, need
from rig.client import DURABLE, PORT, ask
from rig.cluster import Cluster
from rig.processes import spawn
from rig.programs import csharp

PROGRAM = csharp("""
using System; using System.Threading; using Tidemark;
class Case {
    static void Main(string[] args) {
        var session = new Client(args[0]).Session(); var sent = new ManualResetEventSlim(); bool isFirst = true;
        var thread = new Thread(() => session.Run(action => {
            action.Execute("DEBIT", "ann", 30);
            if (isFirst) { Console.WriteLine("checkpoint"); Console.ReadLine(); }
            action.Execute("INCRBY", "bob", 30);
            if (isFirst) { Console.WriteLine("outage"); Console.ReadLine(); }
            isFirst = false; sent.Set();
        }));
        thread.Start(); sent.Wait(); Thread.Sleep(100);
        if (args.Length == 1) thread.Abort();
        Console.WriteLine("crash"); thread.Join();
        try { session.Resolve(); } catch (TidemarkException) { }
        try { session.WaitCommitted(); } catch (RollbackException) { session.Acknowledge(); }
        try { var left = session.Execute("DEBIT", "ann", 30); session.WaitCommitted(); Console.WriteLine(left); }
        catch (TidemarkException error) { Console.WriteLine(error.Status); }
    }
}""")

cluster = Cluster("c", "--shards", 4, "--workers", 1, "--on-crash", "rollback", "--checkpoint-ms", 500)
need(cluster.start() and cluster.healthy(), "the cluster did not start")
[worker] = cluster.pids("worker")
assert ask("SET", "ann", 100, port=DURABLE) == "OK"
program = spawn(
    ["mono", PROGRAM, f"127.0.0.1:{PORT}", *["control"] * CONTROL], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
)
assert program.stdout.readline() == "checkpoint\n" and ask("GET", "ann", port=DURABLE) == b"70"
program.stdin.write("\n")
assert program.stdout.readline() == "outage\n"
os.kill(worker, signal.SIGSTOP)
program.stdin.write("\n")
assert program.stdout.readline() == "crash\n"
os.kill(worker, signal.SIGKILL)
reply = program.communicate(timeout=40)[0].strip()
ann, bob = (int(ask("GET", key, port=DURABLE) or 0) for key in ("ann", "bob"))
finish(
    reply.isdigit() and (int(reply), ann) != (40, 40),
    f"a second DEBIT of 30 from 70 gave {reply}, and was waited for; ann has {ann} and bob {bob}",
)
