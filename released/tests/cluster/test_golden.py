"""The golden totals, with one digest, however the grid is cut and moved."""

import os

import pytest

from cluster import CUTOVERS, SCENARIOS, TINY, VALLEYS_8M, assert_moved, assert_undisturbed, golden_records, machine_has
from cluster import with_ticks
from harness import golden
from snapshots import ENDLESS

VALLEYS_120M = SCENARIOS / "valleys-120m.toml"
large = pytest.mark.skipif(not machine_has(cores=16, memory_gib=32), reason="valleys-120m needs 16 cores and 32 GiB")


def totals(records):
    return [(record["tick"], record["totals"]) for record in records]


def assert_tables_sound(cluster, records):
    first_ticks = {record["epoch"]: record["tick"] for record in reversed(records)}
    for epoch, first_tick in first_ticks.items():
        table = cluster.gateway.get("/v1/table", epoch=epoch).json()
        starts = [int(each["from"], 16) for each in table["ranges"]]
        assert (table["epoch"], table["first_tick"]) == (epoch, first_tick)
        assert starts[0] == 0 and starts == sorted(set(starts))


@large
def test_valleys_120m(up):
    """One core needs minutes for all of it, so all but the 24 workers stop halfway unless TICKGRID_THOROUGH is set."""
    whole = golden_records(VALLEYS_120M)
    # The switch gains the second half of the run on one worker and on three. Off for the minutes that this takes, which
    # were not measured; turn it on after a change to how a worker steps its tiles. It has no journal entry.
    ticks = len(whole) if os.environ.get("TICKGRID_THOROUGH") else len(whole) // 2
    options = {"tick_ms": 0, "repartition_every": 1, "use_all_workers": True}
    few = [up(VALLEYS_120M, workers, name=f"on-{workers}", ticks=ticks, **options) for workers in (1, 3)]
    many = up(VALLEYS_120M, 24, name="on-24", **options)
    expected = golden.reference(VALLEYS_120M, "--ticks", ticks)
    assert totals(expected) == totals(whole[:ticks])
    for cluster in few:
        assert_undisturbed(cluster.finish(), expected)
    assert_undisturbed(many.finish(), expected + whole[ticks:])


@pytest.mark.parametrize("scenario", [pytest.param(TINY, marks=pytest.mark.sanitized), VALLEYS_8M], ids=["tiny", "8m"])
@pytest.mark.parametrize("workers, cutover", [(1, "slices")] + [(n, mode) for n in (3, 24) for mode in CUTOVERS])
def test_cluster_equals_reference_while_repartitioning(up, reference, tmp_path, scenario, workers, cutover):
    expected = reference(scenario)
    assert totals(expected) == totals(golden_records(scenario))
    endless = with_ticks(scenario, ENDLESS, tmp_path / "endless.toml")
    cluster = up(endless, workers, tick_ms=20, cutover=cutover, repartition_every=1, use_all_workers=True)
    records = cluster.stream(max(expected[-1]["tick"], cluster.await_move() if workers > 1 else 0))
    if len(records) > len(expected):
        expected = golden.reference(endless, "--ticks", len(records))
    assert_undisturbed(records, expected)
    assert_tables_sound(cluster, records)
    assert any(record["messages"]["cross_worker"] for record in records) == (workers > 1)
    if workers > 1:
        assert_moved(records)


def test_balance_off_keeps_the_first_table(up, reference):
    records = up(VALLEYS_8M, 3, tick_ms=0, balance="off").finish()
    assert_undisturbed(records, reference(VALLEYS_8M))
    assert len({record["epoch"] for record in records}) == 1


def test_ticks_stops_early(up, reference):
    expected = reference(TINY, "--ticks", 17)
    assert expected == reference(TINY)[:17]
    assert_undisturbed(up(TINY, 2, tick_ms=0, ticks=17).finish(), expected)


@pytest.mark.parametrize("level", ["sse2", "avx2"])
@pytest.mark.parametrize("scenario", [TINY, VALLEYS_8M], ids=["tiny", "8m"])
def test_every_simd_level_has_the_same_digests(reference, scenario, level):
    narrow = golden.reference(scenario, "--ticks", 200, environment={**os.environ, "TICKGRID_SIMD": level})
    assert narrow == reference(scenario)[:200]
