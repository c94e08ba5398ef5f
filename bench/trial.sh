#!/bin/bash
# trial.sh SCENARIO CORES [KNOB=VALUE...]
s=$1; c=$2; shift 2; d=$(mktemp -d -p ${SCRATCH:-/tmp})
case $s in fire) a="bench/fires/fire-125m.toml --threads 2 --golden none";; *) a="scenarios/$s-120m.toml --threads 6";; esac
o=$(env TG_STATS=$d "$@" taskset -c $c /usr/bin/python3 bench/measure.py $a --workers 4 --tick-ms 0 --scratch ${SCRATCH:-/tmp} ${BIN:+--tickgrid $BIN})
echo "${s:0:1} ${*//TG_/} $(echo "$o" | awk '$1=="finish"{printf "%s s", $2} $1=="etcd"||$1=="worker"{printf " %.1s%s", $1, $2} /wrong/{printf " WRONG"}') $(/usr/bin/python3 bench/marks.py $d)"; rm -r $d
