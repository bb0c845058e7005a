"""Replays one seed of the simulator, with every feature in use."""

import subprocess

from .case import BIN, need

FEATURES = ["--mirrors", "--chains", "--scripts", "--queues", "--cluster-clients"]


def seed_fails(on_crash: str, seed: int, words: str) -> bool:
    """A failure must have these words."""
    command = [BIN, "sim", "--on-crash", on_crash, "--seed", str(seed), *FEATURES]
    run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    need(run.returncode == 0 or words in run.stdout, f"the seed fails in another way: {run.stdout[-500:]}")
    return run.returncode != 0
