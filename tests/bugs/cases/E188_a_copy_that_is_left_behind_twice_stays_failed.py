# Expected to fail: open bug E188.
"""Promise: soon after the last fault, with no operator, the cluster is `healthy` (P20).

Trigger: one seed of the simulator, with a blackout under load and slow disks. The control is the next seed.
"""

import subprocess

from rig.case import BIN, CONTROL, finish, need

features = ["--mirrors", "--chains", "--scripts", "--queues", "--cluster-clients"]
command = [BIN, "sim", "--on-crash", "rollback", "--seed", str(1000097 + CONTROL), "--seeds", "1", *features]
run = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
need(run.returncode == 0 or "slower than the shard's writes" in run.stdout, f"the seed fails in another way: {run.stdout[-500:]}")
finish(run.returncode != 0, f"the simulator exits with {run.returncode}")
