#!/bin/bash
cd "$(dirname "$0")/.."; N=$(cat /tmp/n 2>/dev/null || echo 0); echo $((N+1)) > /tmp/n
mkdir -p /dev/shm/w; export TMPDIR=/dev/shm/w
r() { # name program machines share tick-ms env...
  n=$1; p=../$2/build/bin/tickgrid; m=$3; s=$4; t=$5; shift 5
  env "$@" timeout 200 /usr/bin/python3 bench/tick_cost.py --program $(realpath $p) --machines $m --share $s --tick-ms $t --warm-up 100 --ticks 100 --golden /tmp/g$m.$s --beside "${BES:-true}" 2>/tmp/err | python3 -c "
import json,sys; d=json.load(sys.stdin); g=lambda k:d.get(k,0); p=lambda k:f\"{g('packets: '+k+', data')}+{g('packets: '+k+', acknowledgements')}\"
print('$n $m', 'KiB',g('KiB sent'),'pk',g('packets'),'w',p('workers'),'o',p('others'),'b',p('bulk'),'turns',g('turns on a core: loop'),g('turns on a core: step'),g('turns on a core: store'),'us',g('us: loop'),g('us: step'),g('us: store'),'ms',g('ms between ticks'),g('saved ticks'),g('wrong ticks'))" 2>/dev/null || tail -c 300 /tmp/err
}
all() {
  r old start 64 1 100 A=1; r new candidate 64 1 100 A=1
  for v in TG_NO_DOZE=1 TG_DOZES=12 TG_NO_JOIN=1 "TG_EAGER_POLL=1 TG_STATM=1" TG_DUPLEX=1 "TG_DUPLEX=1 TG_PROMPT=1" GLIBC_TUNABLES=glibc.malloc.hugetlb=1; do r "$v" candidate 64 1 100 $v; done
}
P='perf record -o /tmp/p.data -e cpu-clock -F 1000 --call-graph dwarf,8000 -t $(echo $WORKERS | cut -d, -f20-35) -- sleep 8 >/dev/null 2>&1'
case $N in
0|3) all;;
1) mkdir /dev/shm/acc; r new candidate 297 0.1 150 TG_ACCOUNT=/dev/shm/acc; python3 bench/zz_acc.py /dev/shm/acc 0.15 297 | sed 's/87//g'; rm -r /dev/shm/acc;;
2) r old start 297 0.1 150 A=1;  r duplex candidate 297 0.1 150 TG_DUPLEX=1 TG_PROMPT=1;;
4) BES=$P r new candidate 64 1 100 A=1; python3 bench/zz_cat.py /tmp/p.data; perf report -i /tmp/p.data --no-children -g none --sort sym 2>/dev/null | grep -v '^#' | grep . | head -24 | sed 's/tickgrid:://g; s/(anonymous namespace):://; s/  */ /g' | cut -c1-42;;
5) BES=$P r new candidate 297 0.1 150 A=1; python3 bench/zz_cat.py /tmp/p.data; perf report -i /tmp/p.data --no-children -g none --sort sym 2>/dev/null | grep -v '^#' | grep . | head -24 | sed 's/tickgrid:://g; s/(anonymous namespace):://; s/  */ /g' | cut -c1-42;;
esac
