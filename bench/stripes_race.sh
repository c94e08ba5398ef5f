#!/bin/bash
# stripes_race.sh 1|2 [OPTIONS]: one heat of three rigs side by side. It needs root and 30 cores.
cd "$(dirname "$0")/.."
heat=$1 more=("${@:2}") first=0
rig() {
  (env $2 taskset -c $first-$((first + 9)) bench/measure.py scenarios/$3.toml --workers 8 --use-all-workers --replicas $4 \
    --link-mbit $5 "${more[@]}" 2>&1 | grep -Ei "^ *(gap, all|lag|links|totals|verdict|.*error)|checkpoints;|wrong|right" | tr -s ' ' | cut -c1-130 |
    sed "1s/^/== $1\n/" | sponge_) &
  first=$((first + 10))
}
sponge_() { printf '%s\n' "$(cat)"; }
if [ "$heat" = 1 ]; then
  rig "third copy, 120" TICKGRID_STRIPE=0 storm-42m 1 120
  rig "stripes, 120" TICKGRID_STRIPE=4 storm-42m 1 120
  rig "two replicas, both write" TICKGRID_STRIPE=0 storm-21m 2 120
else
  rig "third copy, 100" TICKGRID_STRIPE=0 storm-42m 1 100
  rig "stripes, 100" TICKGRID_STRIPE=4 storm-42m 1 100
  rig "two replicas, one writes" TICKGRID_NO_PAIRS=1 storm-21m 2 120
fi
wait
