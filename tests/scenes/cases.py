"""The bugs' cases, as scenes. `tests/bugs/README.md` says how one is written."""

import re
import sys
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path

from bugs.rig.verdict import Verdict

from .scene import ROOT, Phase, Scene

HERE = ROOT / "tests/bugs"
CORES = {Phase.VALUES: 2, Phase.CLOCKS: 3}


def read_verdict(status: int, _output: str) -> Verdict:
    return Verdict(status) if status in list(Verdict) else Verdict.NO_SCENE


def scenes(tools: Path, options: Sequence[str] = ()) -> Iterator[Scene]:
    traits = tomllib.loads((HERE / "cases.toml").read_text())
    paths = sorted(HERE.glob("cases/*.py"))
    if unknown := {name for names in traits.values() for name in names} - {path.stem for path in paths}:
        sys.exit(f"cases.toml names cases that do not exist: {', '.join(sorted(unknown))}")
    variables = {
        "CASE_TOOLS": str(tools),
        "NODE_PATH": f"{tools}/stock/node_modules",
        "PYTHONPATH": f"{HERE}:{ROOT}/clients/python",
        "TIDEMARK_INIT": "1",  # These clusters may found themselves.
    }
    for path in paths:
        source = path.read_text()
        phase = Phase.CLOCKS if "finish_timed" in source else Phase.VALUES
        is_marked = bool(re.search(r"^# Expected to fail: open bug ", source, re.MULTILINE))
        yield Scene(
            name=path.stem,
            command=[sys.executable, "-B", str(path), *options],
            phase=phase,
            cores=traits["cores"].get(path.stem, CORES[phase]),
            read_verdict=read_verdict,
            seconds=traits["seconds"].get(path.stem, 0),
            variables=variables,
            has_files_in_memory=True,
            is_large=path.stem in traits["large"],
            is_open_bug=is_marked and "--control" not in options,  # A control leaves out the trigger, so it must hold.
            needs_race=path.stem in traits["races"],
        )


def named(all_cases: Sequence[Scene], names: Sequence[str]) -> list[Scene]:
    """Each name is a class, a bug or a case."""

    def names_of(case: Scene) -> set[str]:
        return {case.name[0], case.name.partition("_")[0], case.name}

    if unknown := set(names).difference(*map(names_of, all_cases)):
        sys.exit(f"there is no case for {', '.join(sorted(unknown))}")
    return [case for case in all_cases if not names or names_of(case) & set(names)]
