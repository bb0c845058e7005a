# Expected to fail: open bug C699.
"""A secret that is written into the config by mistake goes to the node's log, though the error is that it must not be there.

Promise: "Secrets appear in no argument or log."
Trigger: the config has S3's keys in its archive's URL, or `password` for `password_file`. With --control its mistake is on a line with no secret.
"""

from rig.case import CONTROL, finish, need
from rig.cluster import Fleet

SECRET = "wJalr-the-secret"
SLIPS = [{"archve": "s3://game/eu"}] if CONTROL else [{"archive": f"s3://AKIA123:{SECRET}@game/eu"}, {"password": SECRET}]

logged = []
for number, slip in enumerate(SLIPS):
    fleet = Fleet(f"fleet{number}", 1, shards=4, **slip).start()
    need(fleet.running[0].wait(20), "the node took the config")
    logged += fleet.log(SECRET)
finish(logged, f"the logs have {logged}")
