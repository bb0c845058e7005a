"""The note that each node keeps of two histories, which is a `DisputeNote` in postcard's encoding."""

from io import BytesIO
from pathlib import Path
from typing import NamedTuple

from .case import no_scene, until
from .cluster import Fleet

_ERA_BYTES = 4


class _Commit(NamedTuple):
    term: tuple[int, int]
    made_at: float


class _Note:
    def __init__(self, path: Path) -> None:
        self._rest = BytesIO(path.read_bytes())
        self.terms = {self._term() for _ in range(self._number())}
        self.of_nodes = self._commits()
        self.of_store = self._commit() if self._number() else None
        self.shown = self._commits()

    def _number(self) -> int:
        byte = self._rest.read(1)[0]
        return byte if byte < 128 else byte - 128 + (self._number() << 7)

    def _term(self) -> tuple[int, int]:
        return self._number(), self._number()

    def _commit(self) -> _Commit:
        self._rest.read(_ERA_BYTES)
        _progress, term = self._number(), self._term()
        _cluster, _count, _id, _highest, at_ms, _lineage = (self._number() for _ in range(6))
        return _Commit(term, at_ms / 1000)

    def _commits(self) -> list[tuple[int, _Commit]]:
        return [(self._number(), self._commit()) for _ in range(self._number())]


def await_notes_of(fleet: Fleet, node: int, parted_at: float) -> None:
    """Waits until every note holds for the other nodes' record, and has a commit of `node` from after that time. No command tells that."""

    def is_noted(path: Path) -> bool:
        note = _Note(path)
        holds = any(commit.term in note.terms for shower, commit in note.shown if shower != node)
        return holds and any(commit.made_at > parted_at for shower, commit in note.shown if shower == node)

    paths = [Path(fleet.data_dir(it), "dispute") for it in fleet.nodes]
    if not until(lambda: all(it.exists() and is_noted(it) for it in paths), 60):
        no_scene(f"not every node has noted the later commits of node {node}")
