"""Runs four rigs side by side, each MBIT:SWITCHES:REPLICAS, and prints a line for each."""
import json, os, statistics, subprocess, sys, tempfile

with tempfile.TemporaryDirectory() as folder:
    runs = []
    for n, word in enumerate(sys.argv[1:]):
        mbit, x, replicas = word.split(":")
        scenario = "scenarios/storm-42m.toml" if replicas == "1" else "scenarios/storm-21m.toml"
        command = ["taskset", "-c", f"{8 * n}-{8 * n + 7}", sys.executable, "bench/measure.py", scenario, "--workers", "8", "--pin", "--link-mbit", mbit, "--use-all-workers", "--replicas", replicas, "--out", f"{folder}/{n}.json"]
        runs.append((word, n, subprocess.Popen(command, env=os.environ | {"TICKGRID_X": x}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)))
    for word, n, run in runs:
        text = run.communicate()[0]
        try:
            out = json.load(open(f"{folder}/{n}.json"))
            ticks = next(v for v in out.values() if isinstance(v, list) and len(v) > 500)[30:]
            ages = [t["saved_age_s"] for t in ticks]
            reserves = [t["reserve_ms"] for t in ticks if t.get("reserve_ms") is not None] or [0]
            print(word, "rc", run.returncode, f"age max {max(ages):.1f} mean {statistics.mean(ages):.1f} saves {len({t['saved_tick'] for t in ticks})} lag {max(t['lag_ms'] for t in ticks):.0f} gap {max(t['gap_ms'] for t in ticks):.0f} reserve min {min(reserves):.0f} med {statistics.median(reserves):.0f} gen {ticks[-1]['generation']}")
        except Exception as error:
            print(word, repr(error), " | ".join(l for l in text.splitlines() if "saved" in l or "lag" in l)[-200:] or text[-200:])
