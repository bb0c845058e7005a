"""followers-cost.py BINARY VARIANT...   The main job on one machine, with what followers' steps took by their kind."""
import collections, json, os, shutil, subprocess, sys, time
BIN = os.path.abspath(sys.argv[1])
FLAGS = os.environ.get("FLAGS", "").split()
def ticks(path):
    try: w = open(path).read().rsplit(")", 1)[1].split(); return int(w[11]) + int(w[12])
    except OSError: return 0
def main_job(variant):
    d = "/dev/shm/failover-cost"; shutil.rmtree(d, ignore_errors=True); steps = d + ".steps"
    env = {**os.environ, "TM_STEPS": steps, **{"TM_" + k: v for k, _, v in (it.partition("=") for it in variant.split(","))}}
    up = subprocess.Popen([BIN, "up", "--dir", d, "--nodes", "4", "--copies", "2", f"--followers={str(variant != 'off').lower()}", *os.environ.get("UP", "").split()], env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    while not up.stdout.readline().startswith("ready"): pass
    def run(*flags):
        b = subprocess.Popen([BIN, "bench", "workloads/tidewater.toml", "--dir", d, "--json", "--overwrite", *flags], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        while (line := b.stderr.readline()) and "warming up" not in line: pass
        time.sleep(int(flags[1]))
        st = json.loads(subprocess.run([BIN, "status", "--json", "--dir", d], capture_output=True).stdout)
        pids = [p["pid"] for p in st["processes"] if p["role"] == "worker"]
        look = lambda: (sum(ticks(f"/proc/{p}/task/{p}/stat") for p in pids), sum(ticks(f"/proc/{p}/stat") for p in pids))
        open(steps, "w").close(); a = look(); time.sleep(3); z = look(); ns, size = collections.Counter(), collections.Counter()
        for kind, took, read in map(str.split, open(steps)): ns[kind] += int(took); size[kind] += int(read)
        rss = sum(int(l.split()[1]) for p in pids for l in open(f"/proc/{p}/status") if l.startswith("VmRSS")) >> 10
        r = json.loads(b.communicate()[0]); t = sorted(m["reply_p99_us"] for m in r["timeline"])
        print(variant, f"{r['ops_per_s'] / 1e6:.2f}M p50={r['reply_us']['p50']} p99={r['reply_us']['p99']} medp99={t[len(t) // 2]} commit={r['commit_ms']['p99']:.0f} loops={(z[0] - a[0]) / 300:.1f} others={(z[1] - a[1] - z[0] + a[0]) / 300:.1f} rss={rss} wrong={r['wrong_answers']}", *(f"{k}={v / 3e9:.2f}/{size[k] / 3e6:.0f}MB" for k, v in ns.items()), flush=True)
    try:
        run("--warmup", "4", "--seconds", "5", *FLAGS)
        if not FLAGS: run("--warmup", "1", "--seconds", "4", "--rate", "0")
    finally: up.terminate(); up.wait(); shutil.rmtree(d, ignore_errors=True); os.remove(steps)
for variant in sys.argv[2:]: main_job(variant)
