"""`TidemarkRollback` never fires for the rollback that ends an outage of ten minutes or more.

 docs/monitoring.md says to "alert on `rollbacks_total`" for lost work.
Trigger: a blackout of 11 minutes. The samples are a real cluster's, before and after one. promtool supplies the time between.

It needs promtool. --control has an outage of 5 minutes.
"""

import json
import os
import subprocess
import time
from pathlib import Path

from rig.case import CONTROL, TMP, finish, need, no_scene
from rig.client import monitor
from rig.cluster import Fleet, confirmed_at

fleet = Fleet("fleet", 1, shards=2)


def rollbacks():
    need(fleet.start().healthy(), "the cluster did not start")
    time.sleep(0.5)
    confirmed_at(0, 2)
    return next(line.split()[1] for line in monitor(0, "/metrics")[1].splitlines() if line.startswith("tidemark_rollbacks_total"))


before = rollbacks()
fleet.kill()
after, minutes = rollbacks(), 5 if CONTROL else 11
if before == after:
    no_scene("there was no rollback")
test = {
    "interval": "15s",
    "input_series": [{"series": "tidemark_rollbacks_total", "values": f"{before}x80 stale _x{4 * minutes} {after}x80"}],
    "promql_expr_test": [
        {
            "expr": 'max(max_over_time(ALERTS{alertname="TidemarkRollback",alertstate="firing"}[1h]))',
            "eval_time": f"{minutes + 40}m",
            "exp_samples": [{"labels": "{}", "value": 1}],
        }
    ],
}
Path(TMP, "test.yml").write_text(
    json.dumps({"rule_files": [os.path.abspath("deploy/alerts.yml")], "evaluation_interval": "15s", "tests": [test]})
)
done = subprocess.run(["promtool", "test", "rules", f"{TMP}/test.yml"], capture_output=True, text=True, check=False)
if done.returncode and "got: nil" not in done.stdout + done.stderr:
    no_scene(done.stdout + done.stderr)
finish(
    done.returncode != 0,
    f"rollbacks_total went from {before} to {after} across {minutes} minutes, and the alert {'never ' * bool(done.returncode)}fired",
)
