"""Joins what the load hosts and the watch host recorded."""

import collections
import datetime
import gzip
import itertools
import json
import re
import statistics
import subprocess
import tempfile
from pathlib import Path

# A tick is *troubled* if its p99 of either passes this. Troubled ticks less than a second apart are one episode.
TROUBLED_MS = {"reply": 150, "commit": 150}
LEADERS_NEWS = re.compile(r"(?P<node>\S+)/coordinator: (?P<at>\S+Z) +\w+ (?P<text>.*(leading|roll(ing )?back|is slow|calling off).*)")


def merged(tidemark, runs):
    if "part" not in runs[0]["report"]:
        return runs[0]["report"]
    with tempfile.TemporaryDirectory() as scratch:
        paths = [Path(scratch, f"{number}.json") for number in range(len(runs))]
        for path, run in zip(paths, runs):
            path.write_text(json.dumps(run["report"]))
        printed = subprocess.run([tidemark, "bench-merge", "--json", *paths], stdout=subprocess.PIPE, check=False).stdout
    return json.loads(printed) if printed else None


def quantile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else float("nan")


def episodes(timeline):
    found = []
    for tick in timeline:
        at, reply, commit = tick["at_ms"] / 1e3, tick["reply_p99_us"] / 1e3, tick["commit_p99_ms"]
        if reply > TROUBLED_MS["reply"] or commit > TROUBLED_MS["commit"]:
            if not found or at - found[-1][-1][0] > 1:
                found.append([])
            found[-1].append((at, reply, commit, tick["longest_gap_ms"]))
    return found


def gist(status):
    """Whether it is healthy, whether every shard serves, its world-line, and which nodes are slow."""
    return re.findall(r"^healthy|\b(\d+) of \1 shards|world-line (\d+)|node (\d+) is slow", status)


def silences(probes):
    """When servers went silent, and over how long. Those less than five seconds apart count together."""
    groups = []
    for at in sorted(at for line in probes for at in line["silent_since"]):
        if not groups or at - groups[-1][-1] > 5:
            groups.append([])
        groups[-1].append(at)
    for times in groups:
        yield times[0], f"{len(times)} servers went silent, half within {statistics.median(times) - times[0]:.2f} s and all within {times[-1] - times[0]:.2f} s"


def leaders_news(lines):
    for found in filter(None, map(LEADERS_NEWS.match, lines)):
        yield datetime.datetime.fromisoformat(found["at"]).timestamp(), f"{found['node']}: " + re.sub(r"(, worker [^,=]*?)+(?= worldline)", " and others", found["text"])


def print_run(name, runs, whole, probes, statuses, news):
    began, servers = statistics.median(run["began"] for run in runs), runs[0]["servers"]
    ended = began + whole["seconds"]
    reply, commit = whole["reply_us"], whole["commit_ms"]
    floor = [delay for line in probes for at, delay, _ in line["rounds"] if began <= at < ended]
    print(f"{name}: {servers} servers, {whole['shards']} shards, {whole['seconds']:.0f} s from {began:.1f}")
    print(f"  {whole['ops_per_s'] // servers}/s a server of {runs[0]['rate'] or 'all that it takes'}, {whole['ops_per_s']}/s in all")
    print(
        f"  p50/p99/max in ms: reply {reply['p50'] / 1e3:.1f}/{reply['p99'] / 1e3:.0f}/{reply['max'] / 1e3:.0f},"
        f" commit {commit['p50']:.0f}/{commit['p99']:.0f}/{commit['max']:.0f},"
        f" floor {quantile(floor, 0.5):.0f}/{quantile(floor, 0.99):.0f}/{quantile(floor, 1):.0f}"
    )
    print(
        f"  {whole['answers_checked']} answers checked, {whole['wrong_answers']} wrong; {whole['rollbacks']} rollbacks took"
        f" {whole['lost_ops']} operations from {whole['sessions_rolled_back']} of {whole['sessions']} sessions"
    )
    if realms := sorted(realm["commit_ms"]["p99"] for realm in whole.get("realms") or []):
        print("  each realm's commit p99 in ms:", *(f"{ms:.0f}" for ms in realms))
    for role in ("server", "load"):
        seconds = [line[role] for line in probes if began + 1 <= line["at"] < ended and role in line]
        if seconds:
            usual = {key: statistics.median(second[key] for second in seconds) for key in seconds[0]}
            print(
                f"  {role} hosts: {usual['busy']:.0%} busy and the busiest {usual['busiest']:.0%},"
                f" {usual['packets']:.0f} packets/s out, {min(second['least_free_mib'] for second in seconds):.0f} MiB free at least"
            )
    busiest = collections.Counter(place for line in probes if began + 1 <= line["at"] < ended for place in line["busiest"])
    print("  the busiest servers' places:", *(place for place, _ in busiest.most_common(8)))
    events = [(at - began, summary[:300]) for at, summary in statuses if began <= at < ended]
    events = [next(alike) for _, alike in itertools.groupby(events, key=lambda event: gist(event[1]))]
    events += [(at - began, text[:300]) for at, text in news if began <= at < ended]
    for ticks in episodes(whole["timeline"]) if runs[0]["rate"] else []:
        times, replies, commits, gaps = zip(*ticks)
        summary = f"for {times[-1] - times[0] + 0.1:.1f} s, p99 up to: reply {max(replies):.0f} ms, commit {max(commits):.0f} ms"
        events.append((times[0], f"{summary}; no answer at all for {max(gaps):.0f} ms"))
    for at, summary in sorted(events):
        print(f"    {at:6.2f} s  {summary}")


def print_all(_, arguments):
    """prints each run's figures, from the directories that were gathered under this one"""
    by_name = collections.defaultdict(list)
    for path in arguments.dir.rglob("*.run.gz"):
        by_name[path.name.removesuffix(".run.gz")].append(json.loads(gzip.decompress(path.read_bytes())))

    def logged(name):
        return [line for path in arguments.dir.rglob(name) for line in path.read_text().splitlines()]

    probes = [json.loads(line) for line in logged("probe-listen.log") if line.startswith("{") and line.endswith("}")]
    statuses = [(float(line.split()[0]), line.partition(" ")[2]) for line in logged("watch-status.log") if line[:1].isdigit()]
    news = [*silences(probes), *leaders_news(logged("node.log"))]
    has_failed = False
    for name, runs in sorted(by_name.items(), key=lambda item: item[1][0]["began"]):
        whole = merged(arguments.tidemark, runs)
        has_failed |= whole is None or whole["wrong_answers"] + whole["errors"] > 0
        if whole:
            print_run(name, runs, whole, probes, statuses, news)
    for path in sorted(arguments.dir.rglob("*.check")):
        print(f"the history checker, {path.stem}:\n{path.read_text()}")
    return has_failed
