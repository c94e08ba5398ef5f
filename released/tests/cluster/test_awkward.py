"""Scenarios at the edges of the specification, and random ones, judged by the literal implementation."""

import random
from itertools import islice

import pytest
import tomllib

from cluster import CUTOVERS, TINY, assert_undisturbed, golden_records
from hotspot import Hotspot, spot

SEAM = 1 << 20
EDGE = (1 << 31) - 1
DRIFTING = spot((0, SEAM - 20, SEAM + 10, 30, 0), (59, SEAM + 45, SEAM - 30, 45, 12))
# As near to the edge as a spot of radius 20 may be, with a reach of 100.
CORNERS = [(x, y) for x in (122, EDGE - 122) for y in (122, EDGE - 122)]

AWKWARD = {
    "no embers": Hotspot([DRIFTING], ember_rate=0),
    "every cell an ember": Hotspot([DRIFTING], ember_rate=65536),
    "embers that stay put": Hotspot([DRIFTING], ember_rate=65536, ember_reach=0),
    "embers that crowd": Hotspot([DRIFTING], ember_rate=65536, ember_reach=2),
    "the longest reach": Hotspot([DRIFTING], ember_rate=30000, ember_reach=32767),
    "one cell": Hotspot([spot((0, SEAM, SEAM, 1, 0), rounds=4096)]),
    "no spot": Hotspot([]),
    "one tick": Hotspot([DRIFTING], ticks=1),
    "nothing alive for a while": Hotspot(
        [spot((5, SEAM, SEAM, 30, 0), (15, SEAM, SEAM, 0, 0)), spot((45, 9 * SEAM, 500, 35, 0))]
    ),
    "the corners of the map": Hotspot([spot((0, x, y, 20, 0)) for x, y in CORNERS], ember_rate=20000, seed=2**32 - 1),
    "fuel that only embers can reach": Hotspot(
        [DRIFTING, spot((0, SEAM + 170, SEAM, 0, 0), (1, SEAM + 170, SEAM, 30, 0))], ember_reach=200
    ),
    "a spot that outruns its fire": Hotspot([spot((0, SEAM, SEAM, 25, 0), (59, SEAM + 3000, SEAM - 900, 25, 0))]),
}


def random_scenario(seed):
    dice = random.Random(seed)
    centre = dice.choice([SEAM, 1 << 30, dice.randrange(5000, EDGE - 5000)])

    def key(tick):
        radius = dice.choice([0, dice.randrange(50), dice.randrange(50), 40])
        x, y = (centre + dice.randrange(-120, 120) for _ in "xy")
        return tick, x, y, radius, dice.choice([0, dice.randint(0, radius)])

    def keys():
        return map(key, sorted(dice.sample(range(50), dice.randint(1, 4))))

    spots = [spot(*keys(), rounds=dice.randint(1, 4)) for _ in range(dice.randint(1, 5))]
    return Hotspot(spots, 60, dice.getrandbits(32), dice.choice([100, 5000, 40000]), dice.choice([1, 63, 64, 300]))


def judge(scenario, folder, reference):
    """The scenario's file and its reference records, once they are found to be right."""
    path = scenario.write(folder)
    assert [record["totals"] for record in reference(path)] == [record["totals"] for record in scenario.run()]
    return path, reference(path)


def test_the_literal_implementation_has_the_golden_totals():
    tiny = tomllib.loads(TINY.read_text())
    literal = Hotspot(ticks=tiny["ticks"], seed=tiny["seed"], **tiny["hotspot"]).run()
    for record, expected in islice(zip(literal, golden_records(TINY)), 100):
        assert record["totals"] == expected["totals"]


@pytest.mark.sanitized
@pytest.mark.parametrize("name", AWKWARD)
def test_awkward_scenario_on_more_workers_than_it_has_tiles(up, reference, tmp_path, name):
    path, expected = judge(AWKWARD[name], tmp_path, reference)
    assert_undisturbed(up(path, 7, tick_ms=30, repartition_every=0.2).finish(), expected)


@pytest.mark.parametrize("seed", range(10))
def test_random_scenario_on_a_cluster(up, reference, tmp_path, seed):
    path, expected = judge(random_scenario(seed), tmp_path, reference)
    cluster = up(path, 2 + seed % 5, tick_ms=30, repartition_every=0.2, cutover=CUTOVERS[seed % 2])
    assert_undisturbed(cluster.finish(), expected)


@pytest.mark.parametrize("seed", range(10, 40))
def test_random_scenario_by_reference(reference, tmp_path, seed):
    judge(random_scenario(seed), tmp_path, reference)
