import sys,os,json,re,tempfile,threading,time
sys.path.insert(0,'bench')
from snapshot import *
dirty=lambda:re.search(r'Dirty:\s*(\d+)',open('/proc/meminfo').read())[1]
print('dirtyKB',dirty())
sc=Path('scenarios/storm-120m.toml');truth=golden.read(golden.golden_file(sc));cells=[r['totals']['cells'] for r in truth]
peak=next(t for t,c in enumerate(cells) if c>=.95*max(cells))
with tempfile.TemporaryDirectory() as n:
    f=Path(n);c=LocalCluster(sc,6,f/'first',['--threads','4','--stay'])
    def watch():
        last=None
        try:
            for at,r in c.gateway.ticks(0,c.check):
                if last and at-last>.15 and r['tick']>29: print('gap',r['tick'],round((at-last)*1e3),time.strftime('%M:%S'),'gen',r['generation'],'dirty',dirty())
                last=at
        except BaseException: pass
    threading.Thread(target=watch,daemon=True).start()
    try:
        for t,d in (peak//3,0),(peak//3+90,1),(peak+30,0),(peak+100,1):
            os.environ.pop('DIRECT',0)
            if d: os.environ['DIRECT']='1'
            print('direct',d,*measure(c,t,f/f's{t}').values(),flush=True)
    finally: c.stop()
    w=[l for g in f.rglob('*-?.log') for l in g.read_text().splitlines() if 'fdatasync' in l or '"leading"' in l or 'generation_over' in l]
    for l in w[:4]: print(l[:190])
    print('disk',disk_mb_s(f/'probe',1000))
