"""Three stores of seven wait for a fourth that can confirm the log, or for the operator's `forget`.

journal/changing-the-witnesses.md and journal/bugs/bug-frozen-leader.md say why.
"""

import subprocess
from pathlib import Path

import pytest
from harness.local import ROOT, TICKGRID

STORY = """
start {scenario} workers=2 stores=7
run until Tick tick=10
crash store3
crash store4
crash store5
crash store6
run for 5s
restart {store}
run until etcd commits Retirement
run until Tick
expect no etcd commits Alarm
"""


@pytest.mark.xfail(
    shows="commits Retirement: it did not happen",
    strict=True,
    reason="it may have an old disk, and too few stores are up to confirm the log",
)
@pytest.mark.parametrize("store", ["store0", "store3"])
def test_three_stores_of_seven_carry_on_though_a_listed_one_restarts(tmp_path, store):
    story = tmp_path / "story.txt"
    story.write_text(STORY.format(scenario=ROOT / "tests/transcripts/scenarios/one-fire.toml", store=store))
    result = subprocess.run([Path(TICKGRID).with_name("transcripts"), story], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[-200:]
