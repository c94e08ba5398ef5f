#!/bin/bash
# The runs of old-against-new.md, on 32 cores. Give the names of parts. $TICKGRID is the program, and $PEER the peer.
cd "$(dirname "$0")/.." || exit
PY=/usr/bin/python3 FIRE=bench/fires/fire-125m.toml STORM=${STORM:-scenarios/storm-120m.toml}
export TICKGRID=${TICKGRID:-$PWD/build/bin/tickgrid}
TOTALS=$TICKGRID.fire.jsonl

# NAME OPTIONS...: a run of measure.py, in one line.
line() {
  local name=$1 out; shift; out=$(mktemp)
  timeout 150 $PY "${BENCH:-bench}/measure.py" "$@" --out "$out" > "$out.log" 2>&1
  $PY - "$name" "$out" <<'END' 2>/dev/null || echo "$name BROKE: $(tail -c 200 "$out.log")"
import json, sys
f = json.load(open(sys.argv[2]))["figures"]
three = lambda s: "{p50:.1f}/{p99:.0f}/{max:.0f}".format(**s)
used, t, q = f["usage"], f["totals"], f["queries"]
w = [sys.argv[1], f"checked {t['checked']}/{t['seen']} wrong {len(t['wrong'])} rb {f['rollbacks']}"]
w += [f"cpu {sum(u['cpu_s'] for u in used.values()):.0f} MiB {used['worker']['peak_mib_all']:.0f}"]
w += [f"all {sum(u['peak_mib_all'] for u in used.values()):.0f} saves {f['checkpoints']} age {f['oldest_saved_s']:.1f}"]
if f["lag_ms"]: w += ["gap", three(f["gap_ms"]["all"]), f"late {f['gap_ms']['all']['late']} lag {f['lag_ms']['max']:.0f}"]
else: w += [f"finish {f['finish_s']:.2f} stepping {f['balance']['mean_total_s']:.1f}"]
if f["lag_ms"] and f.get("whole_gap_ms"): w += [f"whole {f['whole_gap_ms']['max']:.0f} reserve {f['reserve_ms']['least']:.0f}"]
if f["input_delay_ms"]: w += ["input", three(f["input_delay_ms"]), f"unseen {f.get('inputs_unseen')}"]
if q: w += ["queries", three(q["latency_ms"]), f"errors {sum(q['errors'].values())} back {q['went_back']}"]
w += [f"{x['what'].split()[0]} {x['worst_gap_soon_ms']:.0f}:{x['worst_input_delay_ms'] or 0:.0f}" for x in f.get("faults", [])]
print(*w, *f.get("faults_missed", []))
END
}

# SCENARIO TICK_MS SAVES_EVERY
peer() {
  local dir; dir=$(mktemp -d)
  PYTHONPATH=bench timeout 150 $PY - "$@" "$dir" "$PEER" <<'END' 2>&1 | tail -c 200
import json, resource, subprocess, sys, time
from pathlib import Path
from harness import figures, golden, usage
scenario, period, every, folder, program = sys.argv[1:]
right, ticks, peak = golden.read(golden.golden_file(scenario)), [], 0
command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-n", "24", program, scenario, str(len(right))]
command += ["--checkpoint-every", every, "--dir", folder, "--tick-ms", period]
with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as run:
    for line in run.stdout:
        ticks.append({"at_s": time.monotonic(), **json.loads(line)})
        if len(ticks) == len(right) - 10:
            ranks = subprocess.run(["pgrep", "-P", str(run.pid)], capture_output=True).stdout.split()
            peak = sum(usage.status_bytes(int(pid), "VmHWM") for pid in ranks) >> 20
f, used = figures.timing(ticks, int(period)), resource.getrusage(resource.RUSAGE_CHILDREN)
checked, wrong = golden.compare(ticks, right)
print(f"peer {Path(scenario).stem} checked {checked}/{len(right)} wrong {len(wrong)} finish {f['finish_s']:.2f}",
      "gap {p99:.0f}/{max:.0f} late {late}".format(**f["gap_ms"]["all"]), f"cpu {used.ru_utime + used.ru_stime:.0f} MiB {peak}")
END
  rm -r "$dir"
}

prepare() { "$TICKGRID" reference $FIRE --threads 32 > "$TOTALS"; }
paced() { line "$1" "$STORM" --workers 8 --threads 3 --forecasters --input-every 0.37 "${@:2}"; }
calm() { paced "calm$*" "$@"; }
faults() { paced "faults$*" --fault "kill:worker@${KILL:-500}" --fault "freeze:worker@${FREEZE:-720}" "$@"; }

killed() { paced "killed$*" --ticks 620 --fault kill:worker@500 "$@"; }

unpaced() {
  local run="--workers 4 --threads 6 --tick-ms 0 $*" s
  for s in storm light valleys; do line $s scenarios/$s-120m.toml $run; done
  line fire $FIRE $run --golden "$TOTALS"
}

# 3d33922, built in $FIRST. It has no threads, and needs its own client, which a copy turns into one that freezes.
first() {
  local s BENCH=$FIRST/bench run="--workers 24 --golden tests/golden --tickgrid $FIRST/build/bin/tickgrid"
  local load="$STORM $run --forecasters --input-every 0.37"
  for s in storm light valleys; do line $s scenarios/$s-120m.toml $run --tick-ms 0; done
  line calm $load
  line killed $load --ticks 620 --kill worker@500
  BENCH=$FIRST/freezing && rm -rf "$BENCH" && cp -r "$FIRST/bench" "$BENCH"
  sed -i 's/SIGKILL/SIGSTOP/' "$BENCH/harness/observer.py"
  sed -i 's/self.up.terminate()/self.crash()/' "$BENCH/harness/local.py"
  line frozen $load --kill worker@720
}

peers() {
  peer scenarios/storm-120m.toml 0 250
  peer scenarios/light-120m.toml 0 350
  peer scenarios/valleys-120m.toml 0 450
  peer "$STORM" 100 50
}

for part; do $part; done
