"""A native session in a numbered database may put FLUSHALL in a transaction. It says OK and commits, but empties only one shard.

Promises: P42 (a confirmed FLUSHALL has removed every earlier key of every database), a session cannot run a command that
spans every shard, P84 (no command spans two databases). docs/commands.md: FLUSHALL "cannot be in a transaction".
Trigger: plain use of the Rust, C, C++ or C# library, with no fault. FUNCTION LOAD is let through in the same way, and then says
that it has loaded a library which the other shards lack (P77). A gateway refuses both.

The control's session is in database 0.
"""

import subprocess

from rig.case import CONTROL, finish, need
from rig.client import DURABLE, PORT, Client, answered
from rig.cluster import Cluster
from rig.programs import cpp

PROGRAM = cpp(r"""
#include <iostream>
#include "tidemark.hpp"
int main(int count, char **args) {
    tidemark::Session session = tidemark::Client(args[1]).session(atoi(args[2]));
    try {
        std::string reply = session.transaction({tidemark::Command(args + 3, args + count), tidemark::command("SET", "season", 2)}).at(0).bytes;
        session.wait_committed();
        std::cout << reply;
    } catch (const tidemark::Error &error) { std::cout << "refused"; }
}
""")

cluster = Cluster("c", "--shards", 4, "--workers", 2)
need(cluster.start(), "the cluster did not start")
client = Client(DURABLE)


def transaction(*command):
    return subprocess.run(
        [PROGRAM, f"127.0.0.1:{PORT}", "0" if CONTROL else "3", *command], capture_output=True, text=True, timeout=30, check=False
    ).stdout


assert set(client.many([("SET", f"gold:{n}", 1) for n in range(1000)])) == {"OK"}
flushed, left = transaction("FLUSHALL"), answered(client("DBSIZE"))
loaded = transaction("FUNCTION", "LOAD", "#!lua name=shop\nredis.register_function('price', function() return 7 end)")
known = answered(client.many([("FCALL", "price", 1, f"gold:{n}") for n in range(1000)])).count(7)
is_wrong = left != (0 if flushed == "OK" else 1000) or known != (1000 if loaded == "shop" else 0)
finish(
    is_wrong,
    f"FLUSHALL gave {flushed!r}, and database 0 has {left} of its 1000 keys; FUNCTION LOAD gave {loaded!r}, "
    f"and {known} of 1000 keys can call it",
)
