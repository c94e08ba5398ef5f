import sys,glob,collections,statistics as st
T=collections.defaultdict(list)
for f in glob.glob(sys.argv[1]+"/*"):
    cur=None
    for l in open(f):
        w=l.split()
        if len(w)<3 or not l.endswith("\n"): break
        k,n,t=w[0],int(w[1]),int(w[2])
        if k=="begin": cur={"begin":t}; T[n].append(cur)
        elif cur is None: pass
        elif k=="stage": cur[n]=t
        elif k=="dry": cur.setdefault(("dry",n),[]).append(t)
        else: cur[k]=t
S=collections.Counter(); N=0
for n,ws in T.items():
    nx=T.get(n+1)
    if n<30 or not nx or len(nx)!=len(ws) or not all("whole" in w and 7 in w for w in ws+nx): continue
    N+=1; m=lambda f:st.mean(f(w) for w in ws)
    dry=lambda w:st.mean(w.get(("dry",5),[w[5]]))
    S["start"]+=m(lambda w:w[0]-w["begin"]); S["index"]+=m(lambda w:w[2]-w[0]); S["list"]+=m(lambda w:w[3]-w[2]); S["ship"]+=m(lambda w:w[4]-w[3])
    S["tiles"]+=m(lambda w:dry(w)-w[4]); S["flush"]+=m(lambda w:w[5]-dry(w)); S["finish"]+=m(lambda w:w["finish"]-w[5])
    last=max(w["finish"] for w in ws); S["imbal"]+=m(lambda w:last-w["finish"]); S["frames"]+=m(lambda w:w["whole"]-last)
    S["rest"]+=st.mean(w["begin"] for w in nx)-m(lambda w:w["whole"])
print(" ".join(f"{k[:2]}{v/N/1000:.2f}" for k,v in S.items()))
