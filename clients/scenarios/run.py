"""Runs the scenarios against libraries: `run.py [LIBRARY[.SCENARIO]…]`, with unittest's options.
As `LIBRARY_mirrored`, a library takes them on three nodes with two copies and mirrors.

`clients/test.sh` builds the drivers first. To add a language, write its driver (`driver.py` says
what one does) and add it to LIBRARIES.
"""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import actions
from cluster import Cluster, MirroredCluster
from scenarios import replayed_if_nothing_was_lost

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
NODE_BUILD = ROOT / "clients/typescript/build"
RUST_EXAMPLES = Path(os.environ.get("RUST_EXAMPLES", ROOT / "target/debug/examples"))
NATIVE_BUILD = Path(os.environ.get("NATIVE_BUILD", ROOT / "target/debug/clients"))

# Each library's driver, its trade example, and its traits. One with `gateways` goes through them
# with tokens, and with `routes` it skips them where it can.
# The others talk to the workers, and take the patience as each call's timeout.
# With `holding`, `run` must refuse other callers: in Rust the compiler does, and in C all are the action's.
LIBRARIES = {
    "python": (
        [sys.executable, HERE / "drivers/driver.py", "blocking"],
        [sys.executable, ROOT / "examples/trade.py"],
        {"gateways", "routes", "fork", "pipelining", "holding", "cancelling"},
    ),
    "asyncio": (
        [sys.executable, HERE / "drivers/driver.py", "asyncio"],
        [sys.executable, ROOT / "examples/trade.py"],
        {"gateways", "routes", "fork", "pipelining", "holding", "cancelling"},
    ),
    "typescript": (
        ["node", NODE_BUILD / "clients/scenarios/drivers/driver.mjs"],
        ["node", NODE_BUILD / "examples/trade.mjs"],
        {"gateways", "routes", "pipelining", "holding"},
    ),
    "go": (
        [NATIVE_BUILD / "driver-go"],
        [NATIVE_BUILD / "trade-go"],
        {"gateways", "routes", "pipelining", "holding", "cancelling"},
    ),
    "rust": (
        [RUST_EXAMPLES / "scenario-driver"],
        [RUST_EXAMPLES / "trade"],
        {"fork", "pipelining", "cancelling"},
    ),
    "c": (
        [NATIVE_BUILD / "driver-c"],
        [NATIVE_BUILD / "trade-c"],
        {"fork", "pipelining", "queue", "resuming at once", "cancelling"},
    ),
    "cpp": (
        [NATIVE_BUILD / "driver-cpp"],
        [NATIVE_BUILD / "trade-cpp"],
        {"fork", "pipelining", "resuming at once", "holding"},
    ),
    "csharp": (
        ["mono", NATIVE_BUILD / "driver.exe"],
        ["mono", NATIVE_BUILD / "trade.exe"],
        {"pipelining", "resuming at once", "holding", "cancelling"},
    ),
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        preload = f"{scratch}/redirect.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", preload, HERE / "redirect.c"], check=True)
        names = unittest.defaultTestLoader.getTestCaseNames(actions.WithActions)
        replayed = {name: replayed_if_nothing_was_lost(getattr(actions.WithActions, name)) for name in names}
        for name, (command, example, traits) in LIBRARIES.items():
            plain = {"command": command, "example": example, "preload": preload, "kind_of_cluster": Cluster, "traits": traits}
            mirrored = {**plain, **replayed, "kind_of_cluster": MirroredCluster, "traits": traits | {"mirrors"}}
            for suite, settings in [(name, plain), (f"{name}_mirrored", mirrored)]:
                globals()[suite] = type(suite, (actions.WithActions,), settings)
        unittest.main()
