"""A run that has crashed has published ticks of which it has no record, and clients hold them."""

from cluster import assert_complete
from harness import golden
from hotspot import steady_fire
from snapshots import ENDLESS, new_fire, succeed, write_inputs


def test_no_live_input_changes_a_tick_that_clients_are_told_to_keep(up, tmp_path):
    scenario = steady_fire(ENDLESS, radius=30).write(tmp_path)
    cluster = up(scenario, 1, tick_ms=20)
    held = cluster.stream(cluster.await_tick(10, "saved_tick")["tick"] + 5)
    cluster.crash()
    planned = {"tick": ENDLESS - 1, "input": new_fire(0)}
    succeed("amend", "--dir", cluster.run_dir, "--add", write_inputs(tmp_path / "planned", [planned]))

    cluster = up(scenario, 1, tick_ms=20)
    live = {"tick": cluster.gateway.add_input(new_fire(1), "live"), "input": new_fire(1)}
    [old] = cluster.await_status("the new run", lambda now: now["supersedes"])["supersedes"]
    assert 10 < old["first_changed_tick"] <= live["tick"]
    kept = held[: old["first_changed_tick"]]
    log = write_inputs(tmp_path / "log", [live, planned])
    assert_complete(kept, golden.reference(scenario, "--ticks", len(kept), "--inputs", log))
