#!/bin/bash
# One round of the race of rules on stalling machines. Each line is: switches | options | seeds.
round=$(cat .round 2>/dev/null || echo 0); echo $((round + 1)) > .round
mkdir -p out; n=0
while IFS='|' read -r r switches options seeds; do
  [ "$r" = "$round" ] || continue
  n=$((n + 1)); echo "$switches|$options" > out/$round-$n.name
  for seed in $(seq $seeds); do
    all=$options
    [[ $all == *--machines* ]] || all="$all --machines 128"
    [[ $all == *--ticks* ]] || all="$all --ticks 320"
    [[ $all == *--checkpoint* ]] || all="$all --checkpoint-every 15"
    env $switches timeout 400 build/bin/simulate stalls $all --seed $seed > out/$round-$n.$seed.txt 2>&1 &
  done
done < race.txt
wait
echo "for each 40 ticks: mean gap/worst gap/shards"
for name in out/$round-*.name; do cut -d'|' -f1 $name; for one in ${name%name}*.txt; do head -n1 $one | sed 's/gap.*//' | cut -c1-100; echo; done; done 2>/dev/null | grep .
