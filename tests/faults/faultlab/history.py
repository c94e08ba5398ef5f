"""A recorded history, and the truth that it is held against."""

import json
import tempfile
import tomllib
from collections import defaultdict
from dataclasses import dataclass, field

from .hotspot import Hotspot
from .program import json_lines, tickgrid
from .recorder import WHOLE_MAP, fingerprint, is_idle_ignition


def grouped(entries, key):
    groups = defaultdict(list)
    for entry in entries:
        groups[key(entry)].append(entry)
    return groups


class History:
    def __init__(self, entries):
        self.entries = entries

    @classmethod
    def read(cls, *paths):
        """A recorder that was killed may have left a part of its last line."""
        return cls([entry for path in paths for entry in json_lines(path.read_text().rpartition("\n")[0])])

    def answered(self, *kinds):
        return [entry for entry in self.entries if entry["kind"] in kinds and entry["code"] == 200]

    def answers(self, *kinds):
        return [entry["answer"] for entry in self.answered(*kinds)]

    def input_log(self):
        """The lines of the final log, or of the longest one seen if the record was never closed."""
        return max(self.answers("final_input_log") or self.answers("input_log"), key=len, default=[])

    def _unlogged_inputs(self):
        """The attempts to send each input that was sent too late for the log of a record that was never closed."""
        logged = [json.loads(line)["input"] for line in self.input_log()]
        sent = [entry for entry in self.entries if entry["kind"] in ("input_sent", "input")]
        attempts = [] if self.answered("final_input_log") else sent
        by_input = grouped(attempts, lambda entry: entry["key"]).values()
        return [one for one in by_input if one[0]["body"] not in logged and not any(map(is_idle_ignition, one))]

    def known_inputs(self):
        """The lines of the log, and then those that were only acknowledged."""
        ticks = {entry["key"]: entry["answer"]["tick"] for entry in self.answered("input")}
        later = [
            dict(tick=ticks[one["key"]], input=one["body"])
            for one, *_ in self._unlogged_inputs()
            if one["key"] in ticks
        ]
        return self.input_log() + [json.dumps(line) for line in sorted(later, key=lambda line: line["tick"])]

    def first_uncertain_tick(self):
        """Before it, `known_inputs` are all the inputs in their order, so a tick that differs is wrong."""
        ticks = {entry["key"]: entry["answer"]["tick"] for entry in self.answered("input")}
        firsts = [attempts[0] for attempts in self._unlogged_inputs()]
        bound = [ticks[one["key"]] for one in firsts if one["key"] in ticks]
        doubts = [tick for tick in bound if bound.count(tick) > 1]
        for one in firsts:
            if one["key"] not in ticks:
                seen = [entry["answer"]["tick"] for entry in self.answered("tick") if entry["got_s"] < one["asked_s"]]
                doubts.append(max(seen, default=-1) + 1)
        return min(doubts, default=float("inf"))

    def last_tick(self):
        return max((answer["tick"] for answer in self.answers("tick", "window", "patches")), default=0)

    def repeated_ticks(self, generation):
        """Those that this generation published, although an earlier one had."""
        records = self.answers("tick")
        before = max((record["tick"] for record in records if record["generation"] < generation), default=-1)
        return {record["tick"] for record in records if record["generation"] == generation and record["tick"] <= before}

    def longest_wait_s(self, begin_s=0, end_s=float("inf")):
        """The longest wait for a tick that no client had seen, of those that ended between two moments."""
        highest, arrivals = -1, []
        for entry in self.answered("tick"):
            if entry["answer"]["tick"] > highest:
                highest = entry["answer"]["tick"]
                arrivals.append(entry["got_s"])
        return max((b - a for a, b in zip(arrivals, arrivals[1:]) if begin_s <= b <= end_s), default=0)

    def summary(self):
        kinds = "tick", "window", "patches", "input", "status", "table", "save_now"
        counts = {kind: len(self.answered(kind)) for kind in kinds}
        records = self.answers("tick")
        return counts | {
            "last_tick": self.last_tick(),
            "epochs": len({record["epoch"] for record in records}),
            "generations": len({record["generation"] for record in records}),
            "replays": sum(record["replay"] for record in records),
        }


def is_small(hotspot):
    """Enough for our own implementation to follow in a few seconds."""
    return all(rounds <= 100 and max(key[3] for key in keys) <= 200 for rounds, keys in hotspot.spots)


@dataclass
class Truth:
    """What one machine computes from the scenario and the history's input log."""

    digests: list  # by tick, from `tickgrid reference`
    totals: list  # by tick; for a small hotspot, from our own implementation
    windows: dict = field(default_factory=dict)  # (tick, *window): (cells, checksum), for hotspot only
    patches: dict = field(default_factory=dict)  # (tick, step, reduce, *window): the rows' hash, for a small hotspot

    @classmethod
    def compute(cls, scenario, history):
        ticks = history.last_tick() + 1
        with tempfile.NamedTemporaryFile("w") as log:
            print(*history.known_inputs(), sep="\n", file=log, flush=True)
            reference = json_lines(tickgrid("reference", scenario, "--ticks", ticks, "--inputs", log.name).stdout)
        truth = cls([record["digest"] for record in reference], [record["totals"] for record in reference])
        if tomllib.loads(scenario.read_text())["model"] == "hotspot":
            model = Hotspot(scenario.read_text(), map(json.loads, history.known_inputs()))
            if not is_small(model):
                truth.windows = {(t, *WHOLE_MAP): (of["cells"], of["checksum"]) for t, of in enumerate(truth.totals)}
                return truth
            asked = grouped(history.answered("window"), lambda entry: entry["answer"]["tick"])
            sampled = grouped(history.answered("patches"), lambda entry: entry["answer"]["tick"])
            for tick in range(ticks):
                truth.totals[tick] = model.step()
                for window in {tuple(entry["window"]) for entry in asked[tick]}:
                    truth.windows[tick, *window] = model.window(*window)
                for query in {(entry["step"], entry["reduce"], *entry["window"]) for entry in sampled[tick]}:
                    truth.patches[tick, *query] = fingerprint(model.patches(*query))
        return truth
