import sys,json,os,subprocess,time,signal,collections,urllib.request,re,shutil
prog=sys.argv[1];d=f'/tmp/saving/run{os.getpid()}'
up=subprocess.Popen([prog,'up','../candidate/xb/small.toml','--workers','2','--threads','1','--dir',d,'--listen','127.0.0.1:0','--json'],stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,stdin=subprocess.DEVNULL,text=True)
procs=lambda:json.load(open(d+'/processes.json'))
op=urllib.request.build_opener(urllib.request.ProxyHandler({}))
stopped=[]
def met(p): return op.open(f"http://{p['metrics']}/metrics").read().decode()
def sample():
    s=collections.Counter()
    for p in procs()+[{'role':'up','pid':up.pid}]:
        for k in os.listdir(f"/proc/{p['pid']}/task"): s[p['role']]+=int(open(f"/proc/{p['pid']}/task/{k}/schedstat").read().split()[0])/1e9
        if p['role']=='coordinator' and p not in stopped: s['txn']+=sum(map(float,re.findall(r'\ntickgrid_etcd_transactions_total\S+ (\S+)',met(p))))
    return s,time.monotonic()
def measure(name):
    a,t=sample();time.sleep(8);b,u=sample();print(sys.argv[2],name,*(f'{k}={(b[k]-a[k])/(u-t):.3f}' for k in ('etcd','txn','coordinator')),flush=True)
try:
    for l in up.stdout:
        if json.loads(l)['tick']==20:break
    import threading;threading.Thread(target=up.stdout.read,daemon=True).start()
    measure('all')
    if len(sys.argv)>3:
      for want in '0','1':
        for p in procs():
            if p['role']=='coordinator' and p not in stopped and f'\ntickgrid_coordinator_leads {want}' in met(p): stopped.append(p);os.kill(p['pid'],signal.SIGSTOP)
        measure('stopped '+want)
finally:
    up.send_signal(signal.SIGSTOP)
    for p in procs(): os.kill(p['pid'],9)
    up.kill();up.wait();time.sleep(.2);shutil.rmtree(d,ignore_errors=True)
