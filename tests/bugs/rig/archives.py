"""What the cases about the archive share."""

import datetime
import time
from pathlib import Path
from typing import Any

from .case import BIN, TMP, need, until
from .client import PORT
from .cluster import Fleet
from .processes import Process, spawn

ARCHIVE = f"{TMP}/archive"


def now() -> str:
    return datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds")


def archive_of(fleet: Fleet) -> dict[str, Any]:
    return fleet.status().get("archive") or {}


def cut_of(fleet: Fleet) -> int:
    return archive_of(fleet).get("cut") or 0


def catches_up(fleet: Fleet, seconds: float = 30) -> bool:
    """Whether the archive gets three more cuts. If it was not behind, it then has all that is committed now."""
    wanted = cut_of(fleet) + 3
    return until(lambda: cut_of(fleet) >= wanted, seconds)


def archiving(fleet: Fleet) -> Fleet:
    need(fleet.healthy(60) and catches_up(fleet), f"the archive did not begin: {archive_of(fleet)}")
    return fleet


def beside(name: str, place: int = 1, **settings: Any) -> Fleet:
    """Another, empty cluster."""
    fleet = Fleet(name, 1, **{"shards": 3, "port": PORT + 1000 * place, **settings}).start()
    need(fleet.healthy(), f"the {name} did not start")
    return fleet


def follow(standby: Fleet, url: str = ARCHIVE) -> Process:
    log = f"{TMP}/follower-{time.time()}.out"
    follower = spawn([BIN, "restore", url, "--follow", "--config", standby.config], log)
    need(until(lambda: "following" in Path(log).read_text(), 60), f"the standby does not follow: {Path(log).read_text()}")
    return follower
