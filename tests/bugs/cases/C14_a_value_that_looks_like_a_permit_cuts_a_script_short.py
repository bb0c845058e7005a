"""A value that a script is given last can vanish, and forbid the script's commands: a player's gift note skips the debit.

Promise: P49 and P70, any bytes are a value, as in Redis. `default` has every right.

Trigger: the `default` user, which every native client is, passes a player's text as the last argument of EVAL or FCALL. The text
begins with "\\0tidemark permit\\0". The script never sees it, and its rules are enforced. So the player chooses the command at which
the script fails, and a script that fails keeps what it had done.

--control changes one letter of the note.
"""

from rig.case import CONTROL, finish, forbid
from rig.client import DURABLE, answered
from rig.users import login, start_guarded


def words(*all):
    return bytes([len(all)]) + b"".join(bytes([len(word)]) + word for word in all)


note = (b"\0tidemark Permit\0" if CONTROL else b"\0tidemark permit\0") + words(b"\0decrby", b"\1*", b"\2*")
GIFT = """if tonumber(redis.call('GET', KEYS[1])) < tonumber(ARGV[1]) then return 0 end
          redis.call('INCRBY', KEYS[2], ARGV[1]) redis.call('DECRBY', KEYS[1], ARGV[1])
          redis.call('SET', KEYS[3], ARGV[2]) return 1"""
start_guarded()
game = login(port=DURABLE)
game("MSET", "{g}ann", 100, "{g}bob", 0)
reply = game("EVAL", GIFT, 3, "{g}ann", "{g}bob", "{g}note", 100, note)
gold = sum(map(int, game("MGET", "{g}ann", "{g}bob")))
forbid(gold != 100, f"the gift gave {str(reply)[:60]!r}, and 100 gold is now {gold}")
echo = answered(game("EVAL", "return ARGV[1]", 1, "k", note))
finish(echo != note, f"the gift gave {str(reply)[:60]!r}, and `return ARGV[1]` gave {'the note' if echo == note else echo}")
