"""Where the queries' time went, by the gateways' own metrics. Start-up and slow readers are included."""

import re
from collections import Counter, defaultdict

PHASE_BUCKET = r'query_phase_seconds_bucket{phase="(\w+)",le="(\S+)"}'
SEND_BUCKET = r'send_seconds_bucket{route="/v1/cells",le="(\S+)"}'
REBOUND = r'rebound_queries_total{cause="(\w+)"}'
PHASES = ("binding", "publication", "owners", "rendering", "sending")


def upper_bound_ms(buckets, share):
    """The bound of the first bucket that holds this share of a cumulative histogram."""
    return 1000 * min(bound_s for bound_s, count in buckets.items() if count >= share * max(buckets.values()))


def query_phases(pages):
    """Figures of all the pages of metrics together."""

    def samples(pattern):
        return re.findall(rf"^tickgrid_gateway_{pattern} (\S+)$", "\n".join(pages), re.MULTILINE)

    buckets, rebound = defaultdict(Counter), Counter()
    for phase, bound_s, count in samples(PHASE_BUCKET) + [("sending", *sample) for sample in samples(SEND_BUCKET)]:
        buckets[phase][float(bound_s)] += float(count)
    for cause, count in samples(REBOUND):
        rebound[cause] += int(float(count))
    bounds = {
        phase: f"{upper_bound_ms(buckets[phase], 0.9):g} / {upper_bound_ms(buckets[phase], 0.99):g}"
        for phase in PHASES
        if phase in buckets
    }
    return {"p90_p99_within_ms": bounds, "rebound": dict(rebound)}
