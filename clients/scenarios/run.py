"""Runs the scenarios against libraries: `run.py [LIBRARY[.SCENARIO]…]`, with unittest's options.

`clients/test.sh` builds the drivers first. To add a language, write its driver (`driver.py` says
what one does) and add it to LIBRARIES.
"""

import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import scenarios

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
NODE_BUILD = ROOT / "clients/typescript/build"
RUST_EXAMPLES = Path(os.environ.get("RUST_EXAMPLES", ROOT / "target/debug/examples"))

# Each library's driver, its trade example, and its traits. One with `gateways` goes through them
# with tokens, and gives up after its patience. The others talk to the workers, and never give up.
LIBRARIES = {
    "python": (
        [sys.executable, HERE / "drivers/driver.py", "blocking"],
        [sys.executable, ROOT / "examples/trade.py"],
        {"gateways", "fork", "pipelining"},
    ),
    "asyncio": (
        [sys.executable, HERE / "drivers/driver.py", "asyncio"],
        [sys.executable, ROOT / "examples/trade.py"],
        {"gateways", "fork", "pipelining"},
    ),
    "typescript": (
        ["node", NODE_BUILD / "clients/scenarios/drivers/driver.mjs"],
        ["node", NODE_BUILD / "examples/trade.mjs"],
        {"gateways", "pipelining"},
    ),
    "rust": (
        [RUST_EXAMPLES / "scenario-driver"],
        [RUST_EXAMPLES / "trade"],
        {"fork", "pipelining"},
    ),
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        preload = f"{scratch}/redirect.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", preload, HERE / "redirect.c"], check=True)
        for name, (command, example, traits) in LIBRARIES.items():
            settings = {"command": command, "example": example, "traits": traits}
            globals()[name] = type(name, (scenarios.Scenarios,), {**settings, "preload": preload})
        unittest.main()
