#!/bin/bash
# The runs of quiet-figures.md, on 32 cores. Give the names of parts. $OLD is a built checkout of a9d8fd78.
cd "$(dirname "$0")/.." || exit
PY=/usr/bin/python3 FIRE=bench/fires/fire-125m.toml PROGRAM=${TICKGRID:-build/bin/tickgrid} TOTALS=/tmp/fire${TICKGRID:+-old}.jsonl

# NAME COMMAND...: a run of measure.py or freezes.py, in one line.
line() {
  local name=$1 out; shift; out=$(mktemp)
  timeout 170 "$@" --out "$out" > "$out.log" 2>&1
  $PY - "$name" "$out" <<'END' 2>/dev/null || echo "$name BROKE: $(tail -c 400 "$out.log")"
import json, sys
f = json.load(open(sys.argv[2]))["figures"]
three = lambda s: "{p50:.1f}/{p99:.1f}/{max:.1f}".format(**s)
gap, used, t, q = f["gap_ms"], f["usage"], f["totals"], f["queries"]
first, last = f["timed_ticks"]
w = [sys.argv[1], f"checked {t['checked']}/{t['seen']} wrong {len(t['wrong'])} rollbacks {f['rollbacks']}"]
w += [f"finish {f['finish_s']:.2f} step {f['balance']['mean_total_s'] * 1000 / (last - first):.2f}"]
w += ["workers {cpu_s:.1f}s {peak_mib_all:.0f}MiB".format(**used["worker"]), f"etcd {used['etcd']['cpu_s']:.1f}s"]
w += [f"all {sum(u['cpu_s'] for u in used.values()):.1f}s saves {f['checkpoints']} age {f['oldest_saved_s']:.1f}"]
if f["lag_ms"]:
    w += ["gap", three(gap["all"]), "worst", *(f"{g['gap_ms']:.0f}@{g['tick']}" for g in gap["worst"])]
    if f["whole_gap_ms"]: w += ["whole", three(f["whole_gap_ms"]), "reserve {least:.0f}/{p50:.0f}".format(**f["reserve_ms"])]
if f["input_delay_ms"]: w += ["input", three(f["input_delay_ms"]), f"unseen {f['inputs_unseen']}"]
if q: w += ["queries", three(q["latency_ms"]), f"{q['answered_per_s']:.0f}/s errors {q['errors']} back {q['went_back']}"]
if f["faults"]: w += [f"missed {len(f['faults_missed'])} gap:input"]
w += [f"{x['worst_gap_ms']:.0f}:{x['worst_input_delay_ms'] or 0:.0f}" for x in f["faults"]]
if f["lag_ms"]: w += [f"[{s['tick']} {s['why'][:110]}]" for s in sorted(f["slow_ticks"], key=lambda s: -s["gap_ms"])[:1]]
print(*w)
END
}

prepare() { "$PROGRAM" reference $FIRE --threads 32 > $TOTALS; tail -1 $TOTALS; }
storm() { line "storm $*" $PY bench/measure.py scenarios/storm-120m.toml --workers 6 --threads 4 --forecasters --input-every 0.37 "$@"; }
fire() { line "fire ${*:2}" taskset -c "$1" $PY bench/measure.py $FIRE --workers 4 --threads 2 --golden $TOTALS "${@:2}"; }

ahead() {
  line freezes $PY bench/freezes.py
  storm
}

versions() {
  timeout 60 taskset -c 8-19 build/bin/versions_bench scenarios/storm-60m.toml 8 300 360 7 2>&1 | xargs echo versions storm &
  timeout 60 taskset -c 20-31 build/bin/versions_bench $FIRE 8 600 660 7 2>&1 | xargs echo versions fire &
  model_share
  wait
}

no_lead() {
  line "freezes --lead 0" taskset -c 0-15 $PY bench/freezes.py --lead 0 &
  fire 16-23 &
  fire 24-31 --lead 0 &
  wait
  storm --lead 0
}

# SCENARIO TICKS SAVES_EVERY
peer() {
  local dir; dir=$(mktemp -d)
  timeout 90 mpirun --allow-run-as-root --oversubscribe -n 24 yard/peer "scenarios/$1.toml" "$2" --checkpoint-every "$3" \
    --dir "$dir" --tick-ms 0 2> /tmp/peer.log | $PY -c "
import json, sys, time
r = [(time.monotonic(), json.loads(line)['totals']) for line in sys.stdin]
right = [x for _, x in r] == [json.loads(line)['totals'] for line in open('tests/golden/$1.jsonl')]
print('peer $1', round(r[-1][0] - r[29][0], 2), len(r), 'right' if right else 'WRONG')" || tail -c 200 /tmp/peer.log
  rm -r "$dir"
}

unpaced() {
  local run="--workers 4 --tick-ms 0" s
  for s in light storm; do line $s $PY bench/measure.py scenarios/$s-120m.toml $run --threads 6; done
  timeout 40 taskset -c 31 $PY bench/fire_cost.py bench/fires/windy.toml --program "$PROGRAM" 2>&1 | tail -1 | cut -c1-170 &
  line fire taskset -c 0-7 $PY bench/measure.py $FIRE $run --threads 2 --golden $TOTALS
  wait
}

model_share() {
  line profiled taskset -c 0-7 perf record -e cpu-clock -F 199 -o /tmp/perf.data $PY bench/measure.py $FIRE \
    --workers 4 --tick-ms 0 --threads 2 --golden $TOTALS
  perf report -i /tmp/perf.data --sort sym -n --stdio 2>/dev/null | awk '/models::/{s+=$2} END{print "model", s/199, "s"}'
}

old_and_peer() {
  TICKGRID=$OLD/build/bin/tickgrid journal/quiet-figures.sh unpaced
  peer light-120m 600 350
  peer storm-120m 900 250
}

# A copy of real_fires, with smoke, and two towns.
prepare_forecasts() {
  cp -r "$TICKGRID_DATA/real_fires" /tmp/f && chmod -R u+w /tmp/f
  sed -i '/g_per_kg/d; s/^ticks.*/ticks = 4320/' /tmp/f/*/full.toml
  local town='{"type":"Feature","properties":{"name":"%s"},"geometry":{"type":"Point","coordinates":[%s]}}'
  printf "{\"type\":\"FeatureCollection\",\"features\":[$town,$town]}" \
    "Safari West" -122.696,38.557 Concow -121.5144,39.7371 > /tmp/f/towns.geojson
}

# SCENARIO OPTIONS...
forecast() {
  timeout 330 $PY bench/forecasts.py "/tmp/f/$1.toml" --places /tmp/f/towns.geojson "${@:2}" > /tmp/forecast.log 2>&1
  echo "$* exit $?: $(grep -E '^(a forecast|on Dask|[0-9]+ members)' /tmp/forecast.log | xargs)"
  grep -vE '^(a forecast|on Dask|[0-9]+ members)' /tmp/forecast.log | tail -c 300
}

for part; do $part; done
