"""In C++, asking a CommandError for its `code()` aborts the process if the error is one word.

Promise: every library has each listed kind of error and field.
Trigger: plain use, with no fault. A script returns `{err = 'SOLDOUT'}`, and the caller's handler for CommandError reads the code.

The control's error has two words.
"""

import resource
import subprocess

from rig.case import CONTROL, finish, need
from rig.client import PORT
from rig.cluster import Cluster
from rig.programs import cpp

PROGRAM = cpp(r"""
#include <iostream>
#include "tidemark.hpp"
int main(int, char **args) {
    tidemark::Session session = tidemark::Client(args[1]).session();
    try { session.execute("EVAL", "return {err = ARGV[1]}", 1, "shop", args[2]); }
    catch (const tidemark::CommandError &error) { std::cout << error.code(); }
}
""")
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

cluster = Cluster("c", "--shards", 4, "--workers", 1)
need(cluster.start(), "the cluster did not start")
done = subprocess.run(
    [PROGRAM, f"127.0.0.1:{PORT}", "SOLDOUT today" if CONTROL else "SOLDOUT"], capture_output=True, text=True, timeout=30, check=False
)
finish(
    done.stdout != "SOLDOUT", f"code() gave {done.stdout!r}, and the program's status was {done.returncode} {' '.join(done.stderr.split())}"
)
