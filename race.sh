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
    env $switches timeout 420 build/bin/simulate stalls $all --seed $seed > out/$round-$n.$seed.txt 2>&1 &
  done
done < race.txt
wait
echo "mean of the second half/worst gap/lag/evicted"
for name in out/$round-*.name; do
  echo -n "$(cat $name):"
  for one in ${name%name}*.txt; do
    awk '/^gap/{g=$7;m=$NF} /^lag/{l=$2} /^evicted/{e=$2+0} {last=$0} END{if(m) printf " %s/%s/%s/%s",m,g,l,e; else printf " (%s)",substr(last,1,40)}' $one
  done; echo
done
