"""A run that has halted for memory is started again on the same workers."""

from hotspot import Hotspot, spot


def test_it_answers_queries_and_goes_on_with_more_memory(up, tmp_path):
    spots = [spot((0, 900_000, 900_000, 50, 0)), spot((10, 50_000, 50_000, 3000, 0))]
    scenario = Hotspot(spots, 1000).write(tmp_path)
    cluster = up(scenario, 2, worker_memory="96MiB")
    cluster.await_tick(9, "saved_tick")
    cluster.crash()

    cluster = up(scenario, 2, worker_memory="96MiB")
    cluster.await_status("the halt", lambda status: status["reason_kind"] == "out_of_memory" and status["at_rest"])
    assert cluster.gateway.get("/v1/cells", x=900_000, y=900_000, width=1, height=1).json()["tick"] == 9
    cluster.crash()

    up(scenario, 2, worker_memory="1GiB").await_tick(10)
