
import sys,os,json,time,shutil,subprocess,datetime,statistics as st
from contextlib import ExitStack
import rollback as r
sc,fault=sys.argv[1:3]
o=r.parse([sc,*"--workers 8 --threads 3 --paced-from 650 --kill-from 770 --moment before-save --recovery rebuild --fault".split(),fault])
f="/tmp/labrun"; keep="/tmp/labkeep"+os.path.basename(sc)
shutil.rmtree(f,ignore_errors=True)
with ExitStack() as s:
    def start(*m):
        c=r.LocalCluster(sc,8,f,[*o.for_up,*m],o.tickgrid); s.callback(c.stop); return c
    if os.path.exists(keep): subprocess.run(["cp","-a",keep,f])
    else:
        start("--tick-ms",0,"--ticks",650).up.wait(); subprocess.run(["cp","-a",f,keep])
    os.sync()
    c=start("--stay"); rec,n=r.follow(c,o,s)
    t0=rec[n-1]["at_s"]+time.time()-time.monotonic()
    ev=[json.loads(l) for p in (c.run_dir/"logs").glob("[wc]*.log") for l in p.read_text().splitlines() if l.startswith('{"time')]
    for e in ev: e["t"]=round(1000*(datetime.datetime.fromisoformat(e["time"]).timestamp()-t0))
    ev=[e for e in ev if e["t"]>=0]
    out=[f"age {rec[n-1]['tick']-rec[n-1]['saved_tick']} busy {rec[n-1]['busy_ms']['mean']:.0f}"]
    for k in "rebuild_begun fed replay_loaded replayed inherited shard_rebuilt".split():
        ts=sorted(e["t"] for e in ev if e["event"]==k)
        if ts: out.append(f"{k.split('_')[-1][:5]} {ts[0]}"+(f"-{ts[-1]}" if ts[1:] else ""))
    out+=[e["text"][14:50].replace("worker","").replace(" ","") for e in ev if e["event"]=="rebuild_begun"]
    out.append("logMB %d"%sum(int(e["text"]) for e in ev if e["event"]=="fed"))
    print(*out,"ticks",[round(1000*(x["at_s"]-rec[n-1]["at_s"])) for x in rec[n:n+3]])
    M=[[list(map(float,t.split(","))) for t in e["text"].split()] for e in ev if e["event"]=="lab_ticks"]
    T=list(zip(*M))
    S=lambda g,i:round(sum(g(x[i] for x in t) for t in T))
    print(" wall mean/max",S(st.mean,1),S(max,1),"job",S(st.mean,2),S(max,2),"model/3",S(st.mean,3)//3,S(max,3)//3,"togather",S(st.mean,4),"members",[round(sum(x[1] for x in m)) for m in M],"per10",[round(M[0][i+10][0]-M[0][i][0]) for i in range(0,len(T)-10,10)])
