import sys,glob,collections,os
d=sys.argv[1]; period=float(sys.argv[2]); W=int(sys.argv[3]) if len(sys.argv)>3 else 48
rows=[(os.path.basename(f),l.split()) for f in glob.glob(d+'/*') for l in open(f) if len(l.split())==5]
end=max(float(r[1][0]) for r in rows)-3; span=10
c=collections.Counter(); b=collections.Counter(); w=collections.Counter(); last={}
for me,(t,to,lane,k,n) in rows:
    if not end-span<float(t)<end or (int(me.split('.')[2])-1)*250+int(me.split(':')[0].split('.')[3])<=3 or me.split(':')[0]==to.split(':')[0]: continue
    key=(me.split(':')[1],to.split(':')[1],lane,k); c[key]+=1; b[key]+=int(n)
    if float(t)-last.get((me,to,lane),0)>0.0003: w[key]+=1
    last[me,to,lane]=float(t)
s=span/period*W
for k,v in c.most_common(32): print(*k,f'{v/s:.2f} {w[k]/s:.2f} {b[k]/s/1024:.0f}')
print('writes',sum(w.values())/s)
