"""In C, C++ and C#, a command that fails inside a transaction looks just like one that succeeded with a value.

Promises: "a command's own error is among its replies", P70 (values are exact).
Trigger: plain use, with no fault. A transaction has a GET of a key that holds a hash. Its reply is of the type TIDEMARK_BYTES,
which the header calls "a value, or a status such as OK". It is the same in every member as the reply for a key that holds that
text. So a failed read gives a value that nobody stored, and a caller that guesses from the text is fooled by a player's name.

The control sends the two GETs outside a transaction.
"""

import subprocess

from rig.case import CONTROL, finish, need
from rig.client import PORT
from rig.cluster import Cluster
from rig.programs import cpp

PROGRAM = cpp(r"""
#include <iostream>
#include "tidemark.hpp"
int main(int count, char **args) {
    tidemark::Session session = tidemark::Client(args[1]).session();
    session.execute("HSET", "hash", "sword", 1);
    try { session.execute("GET", "hash"); } catch (const tidemark::CommandError &error) { session.execute("SET", "name", std::string(error.what())); }
    for (const char *key : {"hash", "name"}) try {
        tidemark::Reply reply = count > 2 ? session.execute("GET", key) : session.transaction({tidemark::command("GET", key)}).at(0);
        std::cout << "type " << reply.type << ", integer " << reply.integer << ", bytes '" << reply.bytes << "'\n";
    } catch (const tidemark::Error &error) { std::cout << "an error of status " << error.status << "\n"; }
}
""")

cluster = Cluster("c", "--shards", 4, "--workers", 1)
need(cluster.start(), "the cluster did not start")
failed, stored = subprocess.run(
    [PROGRAM, f"127.0.0.1:{PORT}", *["control"] * CONTROL], capture_output=True, text=True, timeout=30, check=False
).stdout.splitlines()
finish(failed == stored, f"the GET that failed gave {failed}; the one that succeeded gave {'the same' if failed == stored else stored}")
