"""With under five lasting stores, a save is confirmed on two disks. See journal/bug-saved-on-two-disks.md."""

import subprocess
from pathlib import Path

import pytest
from harness.local import ROOT, TICKGRID

STORY = """
start {scenario} workers=1 stores={stores}
run until Tick tick=10
drop -> store2 ChunkPart, -> store3 ChunkPart
save
run until etcd commits Manifest
run for 1s
expect no Done
"""


@pytest.mark.xfail(shows="expect no Done: 1 lines", strict=False, reason="the third copy is not awaited")
@pytest.mark.parametrize("stores", [3, 4])
def test_a_save_awaits_its_third_copy(tmp_path: Path, stores: int) -> None:
    story = tmp_path / "story.txt"
    story.write_text(STORY.format(scenario=ROOT / "tests/transcripts/scenarios/one-fire.toml", stores=stores))
    result = subprocess.run([Path(TICKGRID).with_name("transcripts"), story], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[-200:]
