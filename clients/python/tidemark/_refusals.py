"""When to believe the gateways that refuse a call."""

import re
from typing import Any

from redis import exceptions

from ._gateways import NoAnswer, NotSent
from ._replies import text_of

# Refusals that depend on nothing but the command, so that no attempt at it can have run. A token's
# command runs on one slot in every version.
NEVER_RUNS = re.compile(r"CROSSSLOT |ERR a cluster-wide command|ERR the transaction is too large")
# Those that depend on the gateway's version too, so that another may have run the command.
NEVER_RUNS_THERE = re.compile(
    r"ERR (unknown command (?!'SESSION')|wrong number of arguments"
    r"|a session runs only|\S+ is not supported"
    r"|a chain|'\S+' (is not allowed in|must come before) a chain|.*none of the chain ran$)",
    re.IGNORECASE,
)


class Refusals:
    """The gateways that have refused one call. One may have a wrong clock or an older version, so
    no gateway is believed alone, however often it is asked."""

    def __init__(self, gateway_count: int):
        self._gateway_count = gateway_count
        self.by_gateway: dict[int, Exception] = {}
        # Those that did not answer its latest attempt there at all.
        self.silent: set[int] = set()
        self.was_last_sent = False

    def note_silence(self, gateway: int, result: Any) -> None:
        (self.silent.add if isinstance(result, (NotSent, NoAnswer)) else self.silent.discard)(gateway)
        self.was_last_sent = not isinstance(result, NotSent)

    def are_unanimous(self) -> bool:
        return len(self.by_gateway) == self._gateway_count

    def bad_token(self) -> Exception | None:
        """The refusal, if most gateways have called the token bad, or all have refused and one did.
        Ask only once the others have had all of the call's time to answer."""
        bad = [error for error in self.by_gateway.values() if code_of(error) == "BADTOKEN"]
        is_believed = self.are_unanimous() or 2 * len(bad) > self._gateway_count
        return bad[0] if bad and is_believed else None


def code_of(error: Exception) -> str | None:
    """The first word of a gateway's error, or None if no gateway answered."""
    is_reply = isinstance(error, exceptions.ResponseError)
    return text_of(error).partition(" ")[0] if is_reply else None


def is_out_of_touch(answer: Any) -> bool:
    """Whether this answer to `NEEDS_CLUSTER` shows that its server is silent, or cut off from its cluster."""
    return isinstance(answer, (NotSent, NoAnswer)) or code_of(answer) == "TRYAGAIN"


def may_do_better(error: Exception) -> bool:
    """Whether another gateway, or a later attempt, may be answered."""
    return isinstance(error, (NotSent, NoAnswer)) or code_of(error) in ("TRYAGAIN", "INDOUBT")
