"""Imported data is never stale, and damage to it is repaired or reported."""

import pytest
from cluster import assert_complete
from fires import Landscape
from harness import golden

pytestmark = pytest.mark.usefixtures("own_cache")


@pytest.fixture
def land(tmp_path):
    return Landscape(tmp_path)


def overwrite(path, contents):
    """In place, so that processes which have mapped the file see it."""
    with path.open("r+b") as file:
        file.write(contents)


def test_a_page_that_rots_during_the_run_halts_it_with_a_reason_until_it_is_restored(up, land):
    scenario = land.scenario(land.layers(), ticks=100_000, ignitions=[])
    cluster = up(scenario, 2, tick_ms=20)
    cluster.await_tick(0)
    pages = cluster.run_dir / "scenario-copy" / "imported.pages"
    sound = pages.read_bytes()
    overwrite(pages, bytes(byte ^ 1 for byte in sound))
    lit = cluster.gateway.request("POST", "/v1/inputs", '{"kind": "ignite", "x": 120, "y": 195}').json()["tick"]

    status = cluster.await_status("a halt for a page", lambda now: "imported page" in now["reason"])
    assert status["state"] == "halted" and "worker" in status["reason"] and "damaged" in status["reason"]
    overwrite(pages, sound)
    records = cluster.stream(lit + 20)
    (land.folder / "inputs.jsonl").write_bytes(cluster.gateway.get("/v1/inputs").body)
    expected = golden.reference(scenario, "--ticks", len(records), "--inputs", land.folder / "inputs.jsonl")
    assert_complete(records, expected)
    assert records[-1]["totals"]["burnt_cells"] > 0
