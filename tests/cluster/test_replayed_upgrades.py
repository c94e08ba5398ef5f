"""A run that is too large for one machine is checked against a cluster's replay of it."""

from harness import golden
from hotspot import steady_fire
from snapshots import ENDLESS, index_of, new_fire
from test_upgrades import assert_published, other_model, same_model

__all__ = ["other_model", "same_model"]  # fixtures


def test_only_a_true_replay_by_the_new_build_approves_an_upgrade(machines, up, tmp_path, same_model, other_model):
    scenario, final = steady_fire(ENDLESS, radius=20).write(tmp_path), tmp_path / "shared/final"
    cluster = machines(scenario, 3, tick_ms=50, snapshots=final.parent)
    cluster.start(0, 1, 2)
    cluster.await_tick(1)
    cluster.await_tick(cluster.gateway.add_input(new_fire(0), "key"))
    cluster.order("stop")
    cluster.await_exit()
    old = final.resolve()
    whole = {"ticks": index_of(old)["tick"] + 1, "inputs": old / "inputs.jsonl"}

    def replay(name, build, **options):
        up(scenario, 2, name, tick_ms=0, snapshots=tmp_path / f"of-{name}", program=build.path, **options).finish()
        return tmp_path / f"of-{name}/final"

    def restart_with(build):
        cluster.crash()
        cluster.start(0, 1, 2, program=build.path)
        cluster.await_status("the halt", lambda now: "tickgrid upgrade" in now["reason"])

    def assert_verdict(build, snapshot, status, words):
        result = build("upgrade", "--cluster", cluster.cluster, "--replay", snapshot)
        assert result.returncode == status and words in result.stdout + result.stderr, result

    different, without_inputs = replay("other", other_model, **whole), replay("bare", same_model, ticks=whole["ticks"])
    same = replay("same", same_model, **whole)
    # Every tick of this one is right, but the old build has computed the first.
    up(scenario, 1, "mixed", tick_ms=0, **whole | {"ticks": 1}).finish()
    mixed = replay("mixed", same_model, force_upgrade=True, **whole)
    restart_with(other_model)
    assert_verdict(other_model, different, 2, "computes tick 0 differently")
    assert_verdict(other_model, old, 2, "this build must have computed it")
    restart_with(same_model)
    assert_verdict(same_model, without_inputs, 2, "other inputs")
    assert_verdict(same_model, mixed, 2, "this build must have computed it")
    assert_verdict(same_model, same, 0, "every tick is the same")
    records = cluster.stream(whole["ticks"] + 5)
    assert_published(records, golden.reference(scenario, "--ticks", len(records), "--inputs", whole["inputs"]))
    assert cluster.gateway.status()["builds"][-1]["basis"] == "verified"
