"""What an archive costs the main job, and how far behind it is."""

import time
from pathlib import Path
from typing import Any

import rates
import rig

POLL_S = 0.25


def watch(cluster: Any, directory: Path, seconds: float) -> str:
    """Reads the lag for so long, and says what was stored meanwhile. It costs a little, so both sides get it."""
    archivers = [process["pid"] for process in cluster.status()["processes"] if process["role"] == "archiver"]

    def totals() -> list[float]:
        objects = [size for sizes in rig.file_bytes(directory / "data") for size in sizes]
        entries = [size for sizes in rig.file_bytes(directory / "index") for size in sizes]
        return [time.monotonic(), sum(objects) / 1e6, len(objects) + len(entries), rig.usage(archivers)[0]]

    before, lags = totals(), []
    while time.monotonic() < before[0] + seconds:
        lags.append((cluster.status()["archive"] or {"lag_ms": 0})["lag_ms"] / 1000)
        time.sleep(POLL_S)
    span, megabytes, writes, cores = (after - it for after, it in zip(totals(), before, strict=True))
    return (
        f"  lag_s {sorted(lags)[len(lags) // 2]:.1f}/{max(lags):.1f} MB/s {megabytes / span:.0f} "
        f"writes/s {writes / span:.1f} archivers' cores {cores / span:.2f}"
    )


def measure(cluster: Any, directory: Path, side: str, rate: float, seconds: float) -> None:
    notes: list[str] = []

    def meanwhile(_: float) -> None:
        notes.append(watch(cluster, directory, seconds))

    report = rig.bench(cluster, rate=rate * rates.MILLION, seconds=seconds, meanwhile=meanwhile)
    rates.show(f"{side} {rates.offered(rate)}", report)
    if side == "with":
        print(*notes)


def archive(seconds: float = 8, *sides: str) -> None:
    """[SECONDS SIDE…]  the main job `without` and `with` an archive in a directory; lags print as median/most"""
    for side in sides or ("without", "with"):
        with rig.scratch() as work:
            flags = ["--archive", work] if side == "with" else []
            with rig.tidemark(*rig.shape(2), *flags) as cluster:
                for rate in (6, 0):
                    measure(cluster, Path(work), side, rate, seconds)
