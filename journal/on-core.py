"""on-core.py RECORDING RESULTS TUNNEL: what had the core in each traced step and tick, as RESULTS/*.core.xz.

RECORDING is from on-core.c, RESULTS from bench/series.py, and TUNNEL the name of the network's program.
"""
import gzip, json, lzma, sys
from array import array
from bisect import bisect_right
from collections import Counter
from pathlib import Path

KINDS = ["idle", "step", "loop", "store", "disk", "network", "kernel", "meter", "other"]


def kind_of(tid: str, pid: str, program: str, role: str = "") -> str:
    if program == "tickgrid":
        return {"worker": ("step", "loop"), "store": ("disk", "store")}.get(role, ("other", "other"))[tid == pid]
    for kind, prefixes in {
        "idle": ("idle",),
        "network": (sys.argv[3], "ksoftirqd"),
        "disk": ("jbd2",),
        "meter": ("python", "on_core"),
        "kernel": ("k", "rcu", "migration"),
    }.items():
        if program.startswith(prefixes):
            return kind
    return "other"


recording, results = Path(sys.argv[1]), Path(sys.argv[2])
threads = {int(w[0]): w for w in map(str.split, Path(f"{recording}.names").read_text().splitlines()) if len(w) > 2}
kinds = {tid: KINDS.index(kind_of(*w[:4])) for tid, w in threads.items()}
data = recording.read_bytes()
words = array("Q", data[: len(data) // 24 * 24])
records = list(zip(words[::3], words[1::3], words[2::3]))
switches = [(at // 1000, kinds.get(tid, 8), tid) for at, tid, address in records if not address]
samples = [(at // 1000, kinds.get(tid, 8), address) for at, tid, address in records if address]
times = [each[0] for each in switches]
symbols = sorted((int(w[0], 16), w[2]) for w in map(str.split, open("/proc/kallsyms"))) if samples else []
starts = [each[0] for each in symbols]


def shares(begin: int, end: int, others: Counter[str] | None = None) -> list[int]:
    """In units of 0.1 ms, as the rows' times are."""
    found, at, end = [0] * len(KINDS), begin * 100, end * 100
    index = bisect_right(times, at)
    while at < end and 0 < index < len(times):
        until, (_, kind, tid) = min(times[index], end), switches[index - 1]
        found[kind] += until - at
        if others is not None and KINDS[kind] in ("kernel", "other"):
            others[threads.get(tid, "???")[2].split("/")[0]] += until - at
        at, index = until, index + 1
    return [round(each / 100) for each in found]


for path in results.glob("*-run*.json.gz"):
    result, ticks = json.loads(gzip.decompress(path.read_bytes())), {}
    others, profile = Counter[str](), Counter[str]()
    for text in result.get("traced_ticks", {}).values():
        rows = [list(map(int, row.split())) for row in text.split(";")[:-1]]
        for row, after in zip(rows, rows[1:]):
            ticks[row[0]] = shares(row[1], row[1] + row[6]) + shares(row[1] + row[6], after[1], others)
        begin, end = min((row[1] for row in rows if row[0] >= 300), default=0) * 100, rows[-1][1] * 100
        for at, kind, address in samples if begin else ():
            if begin < at < end and kind:
                profile[
                    f"{KINDS[kind]} {symbols[bisect_right(starts, address) - 1][1] if address >> 63 else 'user'}"
                ] += 1
    kept = {"kinds": KINDS, "ticks": ticks, "others_us": others.most_common(5), "profile": profile.most_common(150)}
    Path(str(path).replace(".json.gz", ".core.xz")).write_bytes(
        lzma.compress(json.dumps(kept, separators=(",", ":")).encode(), preset=1)
    )
