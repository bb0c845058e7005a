"""Takes the measurements of docs/performance.md. Build first, and run nothing else meanwhile.

    python3 scripts/performance PART [ARGUMENT…]

TIDEMARK names the binary, TMPDIR the disk under test, and PORT the first of 1,000 free ports.
SCALE=0.1 takes a tenth of the players and rates. UP_FLAGS and BENCH_FLAGS add to the flags of
`main-job`. Reply times print as p50/p99/p99.9, and commit times as p99. A wrong answer ends the run.
"""

import contextlib
import io
import os
import re
import sys
from pathlib import Path

import archive
import cluster
import commands
import features
import libraries
import machine_failures
import main_job
import plot
import rates
import recovery
import resp
import training
import waits


def machine():
    """the processor and the number of cores"""
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    print(f"machine: {len(os.sched_getaffinity(0))} cores, {model[1] if model else os.uname().machine}")


def draw():
    """reads the lines that `sweep`, `redis` and `echo` print, and prints them as an SVG"""
    print(plot.draw(sys.stdin.read()))


def everything():
    """all of the above but `baseline`, `peaks`, `without`, `machine-failures`, `stall` and `train`, in about an hour; writes latency.svg"""
    machine()
    for_plot = io.StringIO()
    with contextlib.redirect_stdout(for_plot):
        rates.sweep()
        rates.redis()
        rates.echo(1, 2, 4, 6, 8, 10, 12)
    print(for_plot.getvalue(), end="")
    Path("latency.svg").write_text(plot.draw(for_plot.getvalue()))
    rates.redis(rates.WORKERS, rates.THREADS, "always", 0.25, 0)
    for part in OTHERS:
        if part is not recovery.realm_freeze or os.geteuid() == 0:
            part()


OTHERS = [
    *(rates.workloads, rates.orders, rates.overload, rates.layout, rates.tls, resp.gateway, resp.gateway_tls),
    *(resp.tokens, resp.fast_port, resp.durable_port),
    *(main_job.main_job, cluster.valkey, cluster.lone_write),
    *(waits.quiet_wait, waits.busy_wait),
    *(recovery.footprint, recovery.redis_footprint, recovery.kill),
    *(recovery.realm_kill, recovery.realm_freeze),
    *(libraries.client, libraries.programs, libraries.python_and_typescript, features.features),
]
PARTS = [machine, rates.sweep, rates.redis, rates.echo, rates.baseline, rates.peaks, rates.without, *OTHERS]
PARTS += [archive.archive, commands.commands, machine_failures.machine_failures, recovery.stall, training.train, draw, everything]


def parse(word):
    for kind in (int, float):
        with contextlib.suppress(ValueError):
            return kind(word)
    return word


def main(name="", *words):
    parts = {part.__name__.replace("_", "-"): part for part in PARTS}
    if name not in parts:
        sys.exit("\n".join([__doc__, *(f"  {name:16} {part.__doc__}" for name, part in parts.items())]))
    sys.stdout.reconfigure(line_buffering=True)
    parts[name](*map(parse, words))


if __name__ == "__main__":
    main(*sys.argv[1:])
