"""Some rules are accepted, and then do not forbid what they name: with `-select|2`, `SELECT 02` opens database 2.

Promise: P86, a named user can do only what its rules allow. Each rule works as in Redis, and a mistake is refused.

Trigger: `-select|2`, a misspelt subcommand such as `-acl|setusr`, `-session`, or `-@transaction`. Valkey refuses the first two rules.

--control sends the plain forms, and spells the subcommand properly.
"""

from rig.case import CONTROL, finish
from rig.client import is_refused
from rig.users import login, start_guarded

start_guarded()
operator, token = login(), login()("SESSION", "NEW")
cases = (
    [("-select|2", ("SELECT", "2")), ("-acl|setuser", ("ACL", "SETUSER", "x")), ("-@transaction", ("MULTI",))]
    if CONTROL
    else [
        ("-select|2", ("SELECT", "02")),
        ("-acl|setusr", ("ACL", "SETUSER", "x")),
        ("-session", ("SESSION", "NEW")),
        ("-@transaction", ("SESSION", "DO", token, "TRANSACTION", 3, "SET", "k", 1)),
    ]
)
idle = []
for number, (rule, command) in enumerate(cases):
    if is_refused(operator("ACL", "SETUSER", f"u{number}", "on", ">p", "~*", "+@all", rule)):
        continue
    if not is_refused(login(f"u{number}", "p")(*command)):
        idle.append(rule)
finish(bool(idle), f"accepted, and then passed: {idle or 'no rule'}")
