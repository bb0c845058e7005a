import os, sys, rig, resp, rates, subprocess, json, time
def env(words):
    for k in list(os.environ):
        if k.startswith("TIDEMARK_"): del os.environ[k]
    for w in words:
        k,_,v=w.partition("="); os.environ["TIDEMARK_"+k]=v or "1"
def threads(pids):
    t={}
    for p in pids:
        f=rig.stat_fields(p); t[p]=int(f[11])+int(f[12])
    return t
for spec in sys.argv[2:]:
    head,*words=spec.split(","); env(words)
    if sys.argv[1]=="main":
        with rig.tidemark() as c:
            r=json.loads(rig.output(c.binary,"bench",rig.ROOT/"workloads/tidewater.toml",*c.target,"--json","--rate",int(float(head)*1e6),"--sessions",1000000,"--seconds",4,"--warmup",2))
            print(spec,round(r["ops_per_s"]/1e6,2),*(r["reply_us"][k] for k in("p50","p99","p999")),flush=True)
    elif head=="redis":
        rig.SCALE=.6
        with rig.redis(16) as c:
            resp.benchmark("redis",c,"SET",1,lambda _: "key:{tag}:__rand_int__", ["--cluster","--threads",1])
    else:
        rig.SCALE=float(os.environ.get("S",.4))
        with rig.tidemark("--gateway-threads",head) as c:
            g=[p["pid"] for p in c.status()["processes"] if p["role"]=="gateway"]
            time.sleep(.3)
            resp.benchmark(spec,c,"SET",1,lambda _: "key:__rand_int__")
            print("  gw us",round(rig.usage(g)[0]/rig.SCALE/4,1),flush=True)
