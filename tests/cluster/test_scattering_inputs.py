"""A series of inputs that fills the workers with scattered embers leaves them very little to spare."""

from test_input_limits import ignite_the_largest_discs, scattering_embers, spot, submit


def test_a_series_of_large_inputs_is_refused_in_time_and_a_restart_makes_no_room(up, tmp_path):
    scenario = scattering_embers(tmp_path)
    cluster = up(scenario, 2, worker_memory="96MiB")
    ignite_the_largest_discs(cluster, most=100)
    cluster.gateway.post("/v1/pause")
    cluster.await_status("rest", lambda status: status["at_rest"] and status["saved_tick"] == status["tick"])
    disc = {"spot": spot((0, 200_000, 900_000, 300, 0))}
    assert submit(cluster, disc, "before").status == 400
    cluster.crash()
    cluster = up(scenario, 2, worker_memory="96MiB")
    cluster.await_status("rest", lambda status: status["at_rest"])
    assert submit(cluster, disc, "after").status == 400


def test_a_series_of_small_inputs_is_refused_before_it_fills_the_workers(up, tmp_path):
    cluster = up(scattering_embers(tmp_path), 2, worker_memory="96MiB")
    ignite_the_largest_discs(cluster, most=100, radius=150, least_radius=150)
