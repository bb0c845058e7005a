"""Takes the measurements of docs/scaling.md, on a list of hosts.

    python3 scripts/machines --hosts FILE --me PLACE --secrets DIR --data DIR --out DIR STEP
    python3 scripts/machines report DIR

Run each step on every host at about the same time, by whatever means you have. A host does the part
that its role gives it, and returns at once if it has none. Then gather the `--out` directories of the
`load` and `watch` hosts and of the first three servers under one directory, for `report`. While `load`
and `check` run, `kill` and `cut-off` inject faults. Give those `--at`, so that the hosts act together.
`rehearse.sh` does all this on one machine.

Each line of the hosts' file has an address, a role, and perhaps a zone. The roles are:

    server   runs a node. The first three also run the coordinators, so put them in different zones
    etcd     runs a member of etcd
    load     runs a part of the load generator
    watch    runs the history checker, and records the floor and the status. There is one
"""

import argparse
import sys
import time
from pathlib import Path

import cluster
import load
import probe
import report
from hosts import Host


def parser():
    top = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    top.add_argument("--hosts", type=Path)
    top.add_argument("--me", type=int, help="this host's line in that file, from 0")
    top.add_argument("--secrets", type=Path, help="holds `peer-secret` and `password`, the same on every host")
    top.add_argument("--data", type=Path, help="for this host's data")
    top.add_argument("--out", type=Path, help="for its logs and results")
    top.add_argument("--tidemark", default="target/release/tidemark", help="the binary")
    top.add_argument("--at", type=float, default=0, metavar="UNIX_TIME", help="when to begin the step")
    steps = top.add_subparsers(dest="name_of_step", metavar="STEP", required=True)

    def step(name, function):
        added = steps.add_parser(name, help=function.__doc__, description=function.__doc__)
        added.set_defaults(step=function)
        return added.add_argument

    option = step("start", cluster.start)
    option("--shards", type=int, help="default: 8 for each server")
    option("--workers", type=int, default=1, help="on each server")
    option("--tuning", action="append", default=[], metavar="SETTING=VALUE")
    option("--seconds", type=float, default=40, help="how long to wait for health")
    step("stop", cluster.stop)
    step("erase", cluster.erase)
    step("healthy", cluster.wait_until_healthy)("--seconds", type=float, default=120)
    step("kill", cluster.kill)("role", choices=["worker", "leader"])
    option = step("cut-off", cluster.cut_off)
    option("zone")
    option("--seconds", type=float, default=12)

    for name, function in [("load", load.offer), ("highest", load.find_highest)]:
        option = step(name, function)
        option("name", help="for the results")
        option("--mix", choices=load.MIXES, default="main")
        option("--sessions", type=int, default=10_000, help="for each server")
        option("--seconds", type=int, default=10)
        option("--threads", type=int, default=1, help="on each load host")
        option("--in-flight", type=int, default=4000, help="the most operations, for each server")
        option("--forwarded", action="store_true", help="go through forwarders")
        option("--writes-per-s", type=int, help="the limit of each thread")
        if name == "load":
            option("--rate", type=int, required=True, help="operations a second for each server")

    option = step("check", load.check)
    option("name", help="for the history")
    option("--seconds", type=int, default=60)
    option("--rate", type=int, default=10_000, help="operations a second in all")
    option("--gateways", type=int, nargs="+", default=[3, 4, 5], metavar="NODE", help="through these servers")
    option("--forwarded", action="store_true", help="its native clients go through forwarders")

    step("report", report.print_all)("dir", type=Path)
    step("probe-send", probe.send)
    step("probe-listen", probe.listen)
    step("watch-status", cluster.watch_status)
    return top


arguments = parser().parse_args()
sys.stdout.reconfigure(line_buffering=True)
time.sleep(max(0, arguments.at - time.time()))
sys.exit(arguments.step(Host(arguments) if arguments.hosts else None, arguments))
