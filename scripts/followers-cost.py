"""followers-cost.py BINARY main|failover   The main job with and without followers, or failovers side by side on five cores each."""
import json, os, shutil, subprocess, sys, time
BIN = os.path.abspath(sys.argv[1])
def ticks(path):
    try: w = open(path).read().rsplit(")", 1)[1].split(); return int(w[11]) + int(w[12])
    except OSError: return 0
def main_job(on):
    d = "/dev/shm/followers"; shutil.rmtree(d, ignore_errors=True)
    up = subprocess.Popen([BIN, "up", "--dir", d, "--nodes", "4", "--copies", "2", f"--followers={on}"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    while not up.stdout.readline().startswith("ready"): pass
    def run(*flags):
        b = subprocess.Popen([BIN, "bench", "workloads/tidewater.toml", "--dir", d, "--json", "--overwrite", *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        while (line := b.stderr.readline()) and "warming up" not in line: pass
        time.sleep(int(flags[1]) + 0.5)
        st = json.loads(subprocess.run([BIN, "status", "--json", "--dir", d], capture_output=True).stdout)
        pids = [p["pid"] for p in st["processes"] if p["role"] == "worker"]
        look = lambda: (sum(ticks(f"/proc/{p}/task/{p}/stat") for p in pids), sum(ticks(f"/proc/{p}/stat") for p in pids))
        a = look(); time.sleep(4); z = look()
        rss = sum(int(l.split()[1]) for p in pids for l in open(f"/proc/{p}/status") if l.startswith("VmRSS")) >> 10
        r = json.loads(b.communicate()[0]); t = sorted(m["reply_p99_us"] for m in r["timeline"])
        print(on, f"{r['ops_per_s'] / 1e6:.2f}M p50={r['reply_us']['p50']} p99={r['reply_us']['p99']} medp99={t[len(t) // 2]} commit={r['commit_ms']['p99']:.0f} loops={(z[0] - a[0]) / 400:.1f} others={(z[1] - a[1] - z[0] + a[0]) / 400:.1f} rss={rss} data={sum(s['memory_bytes'] for s in st['shards']) >> 20} wrong={r['wrong_answers']}", flush=True)
    try: run("--warmup", "5", "--seconds", "8"); run("--warmup", "2", "--seconds", "5", "--rate", "0")
    finally: up.terminate(); up.wait(); shutil.rmtree(d, ignore_errors=True)
def failover():
    big = dict(SHARDS="6", SHARD_MB="420", HOLD="12", BACK="10")
    sets = [("42", {}, "worker kill worker cut"), ("42", {}, "zone worker drain"), ("440", big, "worker kill"), ("440", big, "cut drain"),
            ("42 100ms", dict(TUNING="lease_ms = 100\n"), "kill cut worker"), ("440 zone", big, "zone")]
    ps = []
    for n, (name, env, faults) in enumerate(sets):
        env = {**os.environ, "HOLD": "8", "BACK": "8", "RATE": "650000", "CORES": f"{1 + 5 * n}-{5 + 5 * n}", "TIDEMARK": BIN, "RESULTS": "/tmp", "TAG": f"set{n}", **env}
        ps.append((name, subprocess.Popen([sys.executable, "../shared/scale/failover.py", *faults.split()], env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)))
    for name, p in ps:
        out = p.communicate()[0]; rows = [json.loads(l[11:]) for l in out.splitlines() if l[11:13] == '{"']
        if not rows: print(name, out[-200:])
        for r in rows:
            f = r["first"]; print(name, r["fault"], f["lost_ms"], f["other_ms"], f["commit_ms"], f"rate={f.get('rate')} busy={r['busy']} rb={r['rollbacks']} ok={r['steps']['healthy']} p99={r.get('before', {}).get('p99_ms')} w={r['whole_run'].get('wrong')}")
if sys.argv[2] == "main": main_job("false"); main_job("true")
else: failover()
