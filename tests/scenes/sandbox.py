"""One try of a scene: on the given cores, in a session of its own, and with nothing left behind."""

import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from bugs.rig.verdict import Verdict

from .scene import ROOT, Scene

GRACE_S = 30
# The kernel shares a core among sessions by this weight, so other programs get little of the scene's. Its own threads stay equals.
AHEAD_OF_OTHER_WORK = "{ [ ! -e /proc/self/autogroup ] || echo -20 >/proc/self/autogroup; }"


def confine(scene: Scene, cores: Sequence[int], directory: Path) -> list[str]:
    """The scene's command. Its mounts, and so its files in memory, go with its last process."""
    namespaces, steps = ["--mount"], [AHEAD_OF_OTHER_WORK]
    if scene.has_own_network:
        namespaces.append("--net")
        steps += ["ip link set lo up", "sysctl -qw net.ipv4.tcp_max_tw_buckets=0"]
    if scene.has_files_in_memory:
        steps.append('mount -t tmpfs -o size=6g,mode=700 tmpfs "$CASE_DIR"')
        needed = ROOT, directory, *map(Path, scene.variables.values())
        for shared in "/var/tmp", "/dev/shm":  # Nodes leave notes in the first, and faketime leaves files in the second.
            if not any(path.is_relative_to(shared) for path in needed):
                steps.append(f"mount -t tmpfs tmpfs {shared}")
    script = " && ".join([*steps, 'exec "$@"'])
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), "unshare", *namespaces, "sh", "-c", script, "sh", *scene.command]


def try_once(scene: Scene, cores: Sequence[int], log: Path, stopping: threading.Event) -> Verdict:
    with tempfile.TemporaryDirectory(prefix="tm-", ignore_cleanup_errors=True) as directory, log.open("w") as output:
        process = subprocess.Popen(
            confine(scene, cores, Path(directory)),
            cwd=scene.directory,
            env={**os.environ, **scene.variables, "CASE_DIR": directory, "XDG_STATE_HOME": f"{directory}/state"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        end = time.monotonic() + scene.time_limit_s
        while process.poll() is None and time.monotonic() < end and not stopping.is_set():
            time.sleep(0.05)
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(GRACE_S)
        kill_session(process.pid)
    return scene.read_verdict(process.wait(), log.read_text(errors="replace"))


def kill_session(leader: int) -> None:
    """Kills all that a scene has started, orphans too, and waits until they are gone."""
    end = time.monotonic() + GRACE_S
    while time.monotonic() < end:
        is_empty = True
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):
                if os.getsid(pid) == leader and not is_dead(pid):
                    os.kill(pid, signal.SIGKILL)
                    is_empty = False
        if is_empty:
            return
        time.sleep(0.05)


def is_dead(pid: int) -> bool:
    status = Path(f"/proc/{pid}/status").read_text()
    return "State:\tZ" in status and "Threads:\t1\n" in status
