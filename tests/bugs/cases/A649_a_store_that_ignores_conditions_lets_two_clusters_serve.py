"""Guards against this: a server that ignores `If-None-Match` is used without a word. The old cluster then writes over the mark, and confirms writes for ever beside the standby.

Promise: "Promoting ends the archive, and the old cluster closes for good". The manual says that the server "must support conditional writes", but
nothing checks that, and all else works, so the user first learns of it in a failover. To refuse such a server would be sound.

Trigger: a proxy drops that header, as some servers that speak S3 do.

With --control the proxy passes it on.
"""

import time

from rig.archives import archive_of, beside, catches_up, follow
from rig.case import CONTROL, finish, need, say
from rig.cluster import Fleet
from rig.s3 import URL, Proxy, request, start_minio


def answer(method, target, body, headers):
    return request(method, target, body, {name: value for name, value in headers.items() if CONTROL or name != "if-none-match"})


start_minio()
Proxy(answer)
old = Fleet("old", 1, shards=4, archive=URL).start()
need(old.healthy(), "the cluster did not start")
if not catches_up(old, 15):
    need(not CONTROL and archive_of(old).get("problem"), "the archive did not begin")
    finish(False, f"the store is refused: {archive_of(old)['problem']}")
standby = beside("standby")
follow(standby, URL)
code, said = standby.run("promote", "--yes")
need(code == 0, f"promote failed: {said}")
time.sleep(15)
say(f"the old cluster: healthy is {old.status()['healthy']}, and its archive {archive_of(old)}")
replies = [fleet.client().many([("SET", "gold", fleet.dir)])[0] for fleet in (old, standby)]
finish(replies == ["OK", "OK"], f"15 s after the promotion, durable writes to the old cluster and the standby got {replies}")
