"""After an alarm no further tick comes, though some are sealed."""

from test_threads import FAULTY, faulty_scenario


def test_a_pause_and_a_stop_name_the_last_tick_that_was_published(machines, monkeypatch, tmp_path):
    monkeypatch.setattr("cluster.TICKGRID", FAULTY)
    cluster = machines(faulty_scenario(tmp_path, throws=True), 3, tick_ms=20, threads=1)
    cluster.start(0, 1, 2, program=FAULTY)
    last = cluster.await_status("the alarm", lambda now: now["alarm"])["current_tick"]
    assert [cluster.gateway.post(f"/v1/{order}").json()["tick"] for order in ("pause", "stop")] == [last, last]
