#!/usr/bin/env python3
"""cost.py PROGRAM SCENARIO SHAPE TICK_MS EVERY FROM TO [perf]: processor time by role."""
import sys,json,os,re,shutil,signal,subprocess,time,collections,hashlib
prog,scen,shape,ms,every,first,last=sys.argv[1:8];first=int(first);last=int(last);perf=sys.argv[8:]
w,t=shape.split('x');d=f'/tmp/saving/run{os.getpid()}';os.makedirs('/tmp/saving',exist_ok=True)
up=subprocess.Popen([prog,'up',scen,'--workers',w,'--threads',t,'--dir',d,'--listen','127.0.0.1:0','--tick-ms',ms,'--checkpoint-every',every,'--json','--use-all-workers'],stdout=subprocess.PIPE,stderr=open(d+'.err','w'),stdin=subprocess.DEVNULL,text=True)
procs=lambda:json.load(open(d+'/processes.json'))
def sample():
    s=collections.Counter()
    for p in procs()+[{'role':'up','pid':up.pid}]:
        for k in os.listdir(f"/proc/{p['pid']}/task"):
            try: ns=int(open(f"/proc/{p['pid']}/task/{k}/schedstat").read().split()[0])
            except OSError: continue
            m=int(k)==p['pid'];r=p['role']
            s[{'worker':'loop' if m else 'pool','store':'store' if m else 'disk'}.get(r,r)]+=ns/1e9
        if p['role']=='store': s['GB']+=int(re.search(r'\nwrite_bytes: (\d+)',open(f"/proc/{p['pid']}/io").read())[1])/3e9
    s['wall']=time.monotonic();return s
signal.signal(signal.SIGALRM,lambda *_:1/0);signal.alarm(150)
h=hashlib.sha1();saved=set();P=None
try:
    for l in up.stdout:
        r=json.loads(l);h.update(json.dumps(r['totals']).encode())
        if r['tick']==first:
            s0=sample()
            if perf: P=subprocess.Popen(['perf','record','-q','-N','-e','cpu-clock','-F','1999','-g','-o',perf[0],'-p',','.join(str(p['pid']) for p in procs() if p['role'] in perf[1].split(','))])
        if r['tick']>=first: saved.add(r['saved_tick'])
        if r['tick']==last: s1=sample();break
    if P: P.terminate();P.wait()
    mem=collections.Counter()
    for p in procs(): mem[p['role']]+=int(re.search(r'VmHWM:\s*(\d+)',open(f"/proc/{p['pid']}/status").read())[1])//1024
    print(os.environ.get('L'),every,*(f'{k}={s1[k]-s0[k]:.2f}' for k in ('GB','disk','store','loop','pool','wall')),'saves',len(saved)-1,'storeMiB',mem['store'],'gen',r['generation'],h.hexdigest()[:6],[(k,sum(max(map(int,re.findall('PEAK '+k+r' (\d+)',open(f'{d}/logs/store-{i}.log').read())),default=0) for i in range(3))) for k in('unwritten','cached','partial')] if ms=='0' else '',flush=True)
except BaseException: print(open(d+'.err').read()[-1500:]);raise
finally:
    up.send_signal(signal.SIGSTOP)
    for p in procs():
        try: os.kill(p['pid'],9)
        except ProcessLookupError: pass
    up.kill();up.wait();time.sleep(.2);shutil.rmtree(d,ignore_errors=True);os.remove(d+'.err')
