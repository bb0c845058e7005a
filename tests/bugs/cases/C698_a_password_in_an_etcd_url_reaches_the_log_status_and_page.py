# Expected to fail: open bug C698.
"""A URL for etcd that has a password is accepted, and then printed whole in the log, in `status` and on the web page.

Promise: "Secrets appear in no argument or log", and the page's token "shows no data".
Trigger: the URL is http://root:PASSWORD@host. With --control it has no password, and its etcd is down.
"""

from rig.case import CONTROL, finish, until
from rig.client import monitor
from rig.cluster import Fleet
from rig.servers import Etcd

SECRET = "etcds-own-password"

url = Etcd.url if CONTROL else Etcd().start().url.replace("//", f"//root:{SECRET}@")
fleet = Fleet("fleet", 1, shards=4, etcd=[url]).start()
until(lambda: fleet.log("no member of etcd") or fleet.running[0].poll() is not None or fleet.healthy(0), 20)

texts = {"the log": "".join(fleet.log()), "status": fleet.run("status")[1], "the page": monitor(0, "/summary.json")[1]}
places = [place for place, text in texts.items() if SECRET in text]
finish(places, f"the password is in {places}")
