"""See journal/bugs/bug-lone-replicas-tick-is-saved.md."""

import pytest
from cluster import eventually
from harness import golden
from harness.local import frozen
from test_doubted_ticks import let_no_check_succeed
from test_replicas import await_protection, pid_of
from test_threads import FAULTY, faulty_scenario


@pytest.mark.xfail(shows="a wrong tick is saved", strict=False, reason="the save goes on without a second computation")
def test_no_wrong_tick_is_saved_though_the_workers_cannot_compute_it_again(start, tmp_path):
    let_no_check_succeed(tmp_path)
    options = {"replicas": 2, "checkpoint_every": 0, "program": FAULTY, "environment": {"FLIP_FOLDER": str(tmp_path)}}
    cluster = start(faulty_scenario(tmp_path, ticks=100_000).read_text(), 2, **options)
    await_protection(cluster, 1)
    with frozen([pid_of(cluster, 0)]):
        cluster.await_status("the drop", lambda status: status["unprotected_shards"])
        flip = tmp_path / str(pid_of(cluster, 1))
        flip.touch()
        eventually("the bit to flip", lambda: not flip.exists())
        cluster.await_tick(cluster.await_tick(0)["tick"] + 15)
        saved = cluster.gateway.post("/v1/save").json()["tick"]
        record = cluster.stream(saved, saved)[0]
    expected = golden.reference(tmp_path / "scenario.toml", "--ticks", saved + 1, program=FAULTY)[-1]
    assert record["digest"] == expected["digest"], "a wrong tick is saved"
