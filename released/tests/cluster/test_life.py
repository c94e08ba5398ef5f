"""Life against Golly, an implementation that shares nothing with ours."""

import random
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import CUTOVERS, assert_moved, assert_undisturbed

SPACEFILLER = Path("/usr/share/golly/Patterns/Life/Breeders/spacefiller.rle")


def golly_populations(pattern, generations):
    command = ["bgolly", "--generation", str(generations), "--stepsize", "1", pattern]
    printed = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return [int(count.replace(",", "")) for count in re.findall(r"^[\d,]+: ([\d,]+)$", printed, re.MULTILINE)]


def assert_equals_golly(up, reference, pattern, generations, workers, **options):
    scenario = pattern.with_name("life.toml")
    scenario.write_text(f'model = "life"\nseed = 0\nticks = {generations + 1}\n[life]\npattern = "{pattern.name}"\n')
    cluster = up(scenario, workers, **options)
    expected = reference(scenario)
    assert [record["totals"]["cells"] for record in expected] == golly_populations(pattern, generations)
    records = cluster.finish()
    assert_undisturbed(records, expected)
    assert_moved(records)


def test_spacefiller(up, reference, tmp_path):
    pattern = Path(shutil.copy(SPACEFILLER, tmp_path))
    assert_equals_golly(up, reference, pattern, 3000, workers=4, tick_ms=2, repartition_every=1)


@pytest.mark.sanitized
@pytest.mark.parametrize("seed", range(4))
def test_random_soup(up, reference, tmp_path, seed):
    dice = random.Random(seed)
    width, height, density = dice.randint(130, 300), dice.randint(130, 300), dice.uniform(0.2, 0.5)
    rows = ["".join("bo"[dice.random() < density] for _ in range(width)) for _ in range(height)]
    pattern = tmp_path / "soup.rle"
    pattern.write_text(f"x = {width}, y = {height}, rule = B3/S23\n" + "$\n".join(rows) + "!\n")
    options = {"tick_ms": 8, "repartition_every": 0.3, "cutover": CUTOVERS[seed % 2]}
    assert_equals_golly(up, reference, pattern, 400, workers=2 + seed, **options)
