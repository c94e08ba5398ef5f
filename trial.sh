#!/bin/bash
# One round: four rigs side by side, on eight cores each.
here=$(cd "$(dirname "$0")"; pwd); new=$here/build/bin/tickgrid; old=$here/../start/build/bin/tickgrid
n=$(cat /tmp/round 2>/dev/null || echo 0); echo $((n+1)) > /tmp/round
rig() { name=$1 cores=$2 program=$3 r=$4 env=$5; shift 5; s=42; [ $r = 2 ] && s=21
  env $env timeout 190 taskset -c $cores /usr/bin/python3 $here/bench/measure.py $here/scenarios/storm-${s}m.toml --workers 8 --link-mbit 120 --use-all-workers --pin --replicas $r --tickgrid $program --scratch /dev/shm "$@" > /tmp/$name.txt 2>&1
  echo "$name r$r: $(grep -E 'gap, all|^  lag|saving|links|^  worker|totals|balance|Error' /tmp/$name.txt | tr -s ' ' | tr -d '\n')" | sed 's/, all that.*//;s/saved tick up to//;s/, which takes its link//' | cut -c1-470 > /tmp/$name.line; }
if [ $((n%2)) = 0 ]; then p=$old; k=old; else p=$new; k=new; fi
rig ${k}1 0-7 $p 1 A=1 & rig ${k}2 8-15 $p 2 A=1 &
case $n in
0) rig a 16-23 $new 1 NO_TIGHT=1 & rig b 24-31 $new 1 NO_EVEN=1 & ;;
1) rig a 16-23 $new 1 A=1 --lead 0 & rig b 24-31 $new 2 ALLOW=0 & ;;
2) rig a 16-23 $new 1 ALLOW=0 & rig b 24-31 $new 2 NO_TIGHT=1 & ;;
3) rig a 16-23 $new 2 NO_EVEN=1 & rig b 24-31 $new 2 A=1 --lead 0 & ;;
4) rig a 16-23 $new 1 "NO_TIGHT=1 ALLOW=0 NO_EVEN=1" --lead 0 & rig b 24-31 $new 2 "NO_TIGHT=1 ALLOW=0 NO_EVEN=1" --lead 0 & ;;
5) rig a 16-23 $new 1 NO_EVEN=1 & rig b 24-31 $new 2 ALLOW=0 --lead 0 & ;;
esac
wait; echo round $n; cat /tmp/{${k}1,${k}2,a,b}.line
