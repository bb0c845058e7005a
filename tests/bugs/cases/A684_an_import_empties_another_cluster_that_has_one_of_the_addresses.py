# Expected to fail: open bug A684.
"""`tidemark import --config` takes a cluster of another name for its target, deletes all of its keys, and exits with 0.

Promise: operations.md: "A command passes over nodes whose cluster has another `name`" (P1, P90, P183). Sibling of A109 and D200.

Trigger: node 3 has left the cluster `game`, and its line is still in the config. Its machine now runs the cluster `shop`, which has the
same password and a peer secret of its own. The guide's two runs of `import` are made with the config of `game`.
In the control both have one peer secret.
"""

from pathlib import Path

from rig.case import CONTROL, TMP, finish, need, say
from rig.client import DURABLE, Client, address
from rig.cluster import Fleet
from rig.servers import start_valkey


def secret(name: str) -> str:
    Path(TMP, name).write_text(f"{name}-" * 8)
    Path(TMP, name).chmod(0o600)
    return f"{TMP}/{name}"


def client(node: int) -> Client:
    connection = Client(DURABLE, address(node))
    need(connection("AUTH", "password-" * 8) == "OK", "the password was refused")
    return connection


game = Fleet("game", 3, name="game", password_file=secret("password"), peer_secret_file=secret("game-peers")).start()
shop = Fleet("shop", 1, name="shop", shards=4, password_file=secret("password"))
shop.settings["peer_secret_file"] = game.settings["peer_secret_file"] if CONTROL else secret("shop-peers")
shop.nodes[0]["address"] = address(3)
need(game.healthy(60) and shop.start().healthy(60), "the clusters did not start")
game.nodes[3] = {"address": address(3)}
game.write_config()

orders, players = [f"order:{number}" for number in range(100)], [f"player:{number}" for number in range(100)]
need(set(client(3).many([("SET", key, "paid") for key in orders])) == {"OK"}, "the shop took no writes")
port = start_valkey()
Client(port).many([("SET", key, 1) for key in players])
for flags in [], *[["--overwrite"]] * 5:
    code, output = game.run("import", f"redis://127.0.0.1:{port}", *flags)
    kept, imported = client(3)("EXISTS", *orders), client(0)("EXISTS", *players)
    say(f"import {flags} exited with {code}: {output.splitlines()[0]}")
    if kept != 100:
        break
finish(kept != 100, f"the shop has {kept} of its 100 confirmed keys, and the game has {imported} of the source's 100")
