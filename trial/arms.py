"""Throwaway: arms.py CLIENT MILLIONS SEGMENT_S SKIP_S CYCLES ARM... changes switches during one run."""
import mmap, os, random, statistics as st, sys, time
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../scripts/performance")
import rates, rig
NAMES = "stay all yield slice idle step gw poll pace cap hurry full pollfor".split()
client, rate, seg, skip, cycles, *arms = sys.argv[1:]
rate, seg, skip = float(rate), float(seg), float(skip)
order = [a for _ in range(int(cycles)) for a in random.sample(arms, len(arms))]
path = os.environ["TM_LIVE"] = f"/dev/shm/speed-live-{os.getpid()}"
f = open(path, "w+b"); f.truncate(4096); cells = memoryview(mmap.mmap(f.fileno(), 4096)).cast("Q")
steps, stolen = [], []
steal = lambda: int(open("/proc/stat").readline().split()[8])
def meanwhile(opens):
    for i, arm in enumerate(order):
        want = dict(w.split("=") for w in arm.split(",") if "=" in w)
        for k, name in enumerate(NAMES): cells[k] = int(want.get(name, 0))
        time.sleep(max(0, opens + i * seg + skip - time.monotonic())); cells[32] = 0; s = steal()
        time.sleep(max(0, opens + (i + 1) * seg - time.monotonic())); steps.append(cells[32]); stolen.append(steal() - s)
    for k in range(len(NAMES)): cells[k] = 0
rig.file_bytes = lambda *_: []
with rig.tidemark(*rig.shape(2)) as cluster:
    flags = ["--client", client]
    if client == "plain": cluster.target, flags = ["--redis", f"127.0.0.10:{rig.PORT + rig.CLUSTER_PORT}"], []
    report = rig.bench(cluster, rate=rate * 1e6, seconds=round(seg * len(order), 1), flags=flags + os.environ.get("BENCH_FLAGS", "").split(), meanwhile=meanwhile)
os.unlink(path)
rates.show(f"{client} {rate} stolen {sum(stolen) / 32 / (seg - skip) / len(order):.1f}%", report)
line = report["timeline"]
for arm in arms:
    at = [i for i, a in enumerate(order) if a == arm]
    ticks = [t for i in at for t in line[round((i * seg + skip) * 10):round((i + 1) * seg * 10)]]
    p = sorted(t["reply_p99_us"] for t in ticks)
    print(f"{arm:24} {st.mean(t['ops_per_s'] for t in ticks) / 1e6:.2f}M p99 {p[len(p) // 4]}/{p[len(p) // 2]}/{p[len(p) * 9 // 10]} commit {st.median(t['commit_p99_ms'] for t in ticks):.0f} step {st.median(steps[i] for i in at):.0f}")
