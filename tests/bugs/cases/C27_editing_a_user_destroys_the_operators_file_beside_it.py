"""ACL SETUSER destroys an operator's `users.new`, and leaves the users' file, with its passwords, readable by everyone.

Promise: no command overwrites the only copy of anything unasked. P66, secrets are their owner's alone.

Trigger: an operator drafts the next users in `users.new`, with the usual mode 644, beside a `users.acl` of mode 600.

--control calls the draft `users.draft`.
"""

import os
from pathlib import Path

from rig.case import CONTROL, TMP, finish, no_scene
from rig.users import USERS, login, start_guarded

start_guarded("user game on >the-games-password ~* +@all -@dangerous")
draft = Path(TMP, "users.draft" if CONTROL else "users.new")
draft.write_text("user next on ~* +@read\n")
draft.chmod(0o644)
if login()("ACL", "SETUSER", "other", "on") != "OK":
    no_scene("the user was not made")
mode = os.stat(USERS).st_mode & 0o777
finish(mode != 0o600 or not draft.exists(), f"the draft is {'there' if draft.exists() else 'gone'}, and users.acl has mode {mode:o}")
