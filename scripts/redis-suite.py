#!/usr/bin/env python3
"""Runs Redis's own tests against database 9 on the fast port of a fresh cluster.

    git clone --branch 7.0.15 https://github.com/redis/redis /somewhere/else
    scripts/redis-suite.py /somewhere/else

It needs tclsh, and redis-server 7.0, against which it runs the same tests first: those that pass
there are the ones that count. It prints each that fails here, and exits with 1 if they are more than
a tenth. journal/992-a-shorter-manual.md gives the reasons.
"""

import argparse
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

OTHER_UNITS = ["expire", "keyspace", "scan", "multi", "scripting", "pubsub", "bitops", "hyperloglog", "geo", "sort"]
# The suite's own marks for tests of Redis's internals: its DEBUG commands and its replication stream.
INTERNALS = "-needs:debug -needs:repl -needs:pfdebug"
# These count as failures. They are not run here, for one that stops half way fails those after it.
CANNOT_PASS = "-needs:config-maxmemory"
FAST_PORT = 4
# Each unit has its own servers, and a cluster takes a thousand ports.
PORTS_PER_UNIT = 1000
RESULT = re.compile(r"^\[(ok|err)\]: (.*?)(?: \(\d+ ms\)| in tests/\S+\.tcl)$", re.MULTILINE)
HUNG = re.compile(r"=> \(IN PROGRESS\) (.*)")


@contextmanager
def serving(command: list[str], port: int) -> Iterator[None]:
    server = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(600):
            try:
                with socket.create_connection(("127.0.0.1", port), timeout=10) as link:
                    link.sendall(b"DBSIZE\r\n")
                    if link.recv(64).startswith(b":"):
                        break
            except OSError:
                time.sleep(0.05)
        else:
            sys.exit(f"{command[0]} did not start")
        yield
    finally:
        server.terminate()
        server.wait()


def run_unit(options: argparse.Namespace, unit: str, base_port: int, is_redis: bool) -> tuple[Counter[str], str]:
    """The tests that pass, and the suite's output. A test that hangs fails, and the rest run again."""
    hung: list[str] = []
    log = ""
    while True:
        with tempfile.TemporaryDirectory() as scratch:
            shutil.copytree(options.checkout / "tests", f"{scratch}/tests")
            port = base_port + FAST_PORT
            server = [options.tidemark, "up", "--dir", f"{scratch}/data", "--port", str(base_port)]
            server += ["--shards", "4", "--nodes", "1", "--workers", "1"]
            if is_redis:
                server = ["redis-server", "--port", str(port), "--dir", scratch, "--save", ""]
                server += ["--bind", "127.0.0.1", "--enable-debug-command", "yes"]
            suite = ["tclsh", "tests/test_helper.tcl", "--host", "127.0.0.1", "--port", str(port)]
            suite += ["--baseport", str(base_port + PORTS_PER_UNIT - 1), "--single", unit, "--durable"]
            suite += ["--ignore-encoding", "--ignore-digest", "--timeout", str(options.timeout)]
            suite += ["--tags", options.tags if is_redis else f"{options.tags} {CANNOT_PASS}"]
            suite += [word for name in hung for word in ("--skiptest", name)]
            with serving(server, port):
                done = subprocess.run(suite, check=False, cwd=scratch, capture_output=True, errors="replace")
        output = re.sub(r"\x1b\[[0-9;]*m", "", done.stdout)
        log += output
        stuck = HUNG.search(output)
        if not stuck or stuck[1] in hung:
            return Counter(name for result, name in RESULT.findall(output) if result == "ok"), log
        hung.append(stuck[1])


def compare(options: argparse.Namespace, unit: str, base_port: int) -> tuple[int, list[str]]:
    expected, _ = run_unit(options, unit, base_port, is_redis=True)
    passed, log = run_unit(options, unit, base_port, is_redis=False)
    if options.logs:
        (options.logs / unit.replace("/", "-")).write_text(log)
    return expected.total(), list((expected - passed).elements())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("checkout", type=Path, help="Redis's source, outside this repository")
    parser.add_argument("units", nargs="*", help="such as unit/type/list; default: all that count")
    parser.add_argument("--tidemark", default=Path(__file__).parents[1] / "target/release/tidemark")
    parser.add_argument("--tags", default=INTERNALS, help=f"default: {INTERNALS}")
    parser.add_argument("--timeout", type=int, default=60, help="seconds for one test")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--logs", type=Path, help="a directory for the suite's output")
    options = parser.parse_args()
    types = sorted(path.stem for path in (options.checkout / "tests/unit/type").glob("*.tcl"))
    units = [f"unit/type/{name}" for name in types if not name.endswith("-common")]
    units = options.units or units + [f"unit/{name}" for name in OTHER_UNITS]

    with ThreadPoolExecutor(options.jobs) as pool:
        ports = range(10_000, 10_000 + PORTS_PER_UNIT * len(units), PORTS_PER_UNIT)
        results = list(pool.map(lambda unit, port: compare(options, unit, port), units, ports))
    for unit, (count, failures) in zip(units, results, strict=True):
        print(f"{unit}: {count - len(failures)} of {count}")
        print("".join(f"    {name}\n" for name in failures), end="")
    total, failed = sum(count for count, _ in results), sum(len(names) for _, names in results)
    print(f"{total - failed} of {total} pass ({100 * (total - failed) / total:.1f}%)")
    sys.exit(failed * 10 > total)


if __name__ == "__main__":
    main()
