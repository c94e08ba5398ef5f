n=$(cat /tmp/labn 2>/dev/null || echo 0); echo $((n+1)) >/tmp/labn
S=scenarios/storm-120m.toml
r() { echo "# $*" | sed 's/scenarios.//'; a=$1; b=$2; shift 2; env "$@" timeout 80 python3 bench/lab.py $a $b 2>&1 | tail -3 | cut -c1-300; }
case $n in
0) grep -m1 'model name' /proc/cpuinfo; cat /sys/kernel/mm/transparent_hugepage/enabled; r $S kill; r $S freeze;;
1) r $S kill LW=2; r $S freeze LW=2;;
2) r $S kill LW=16 LC=12; r $S freeze LW=16 LC=12;;
3) r $S kill LC=12 LB=512; r $S freeze LC=12 LB=512;;
4) r $S kill; r $S freeze;;
5) r bench/fires/fire-125m.toml kill;;
esac
