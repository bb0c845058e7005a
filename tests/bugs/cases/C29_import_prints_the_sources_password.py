"""Promise: "Secrets appear in no argument or log" (operations.md, Security).

Trigger: the source has renamed AUTH, so its error repeats the command's arguments. `import` prints that, with the password from its file.
In the control AUTH has its name, and the password is merely wrong.
"""

from rig.case import CONTROL, TMP, finish, need
from rig.cluster import start_fleet
from rig.servers import redis_server
from rig.users import write_secret

PASSWORD = "the-sources-password"
fleet = start_fleet(1, 4)
redis_server(7000, *(() if CONTROL else ("--rename-command", "AUTH", "LOGIN")))("CONFIG", "SET", "requirepass", "another")
write_secret(f"{TMP}/password", PASSWORD + "\n")
status, words = fleet.run("import", "127.0.0.1:7000", "--source-password-file", f"{TMP}/password")
need(status == 1, words)
finish(PASSWORD in words, words)
