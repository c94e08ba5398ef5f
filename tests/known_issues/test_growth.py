"""What grows with a run's age, or with the machines that it has seen, and never gives way."""

from fires import CALM, write_scenario
from machines import machine_name
from showing import ENDLESS, disc, known, some_machines
from snapshots import succeed
from test_input_limits import submit


@known("assert len\\(holders\\) > 3", "K102: a writer's whole part goes to one copyset")
def test_one_workers_checkpoint_is_spread_over_the_stores(tmp_path):
    disc(tmp_path, (0, 1000), ember_rate=10)
    others = ",".join(map(machine_name, range(1, 6)))
    with some_machines(tmp_path / "scenario.toml", 6, tmp_path, no_workers=others, ticks=1) as machines:
        machines.start(*range(6), stay=True)
        machines.await_tick(0, "saved_tick")
        holders = [number for number in range(6) if any((machines.data(number) / "store").glob("checkpoint-*"))]
        assert holders
        assert len(holders) > 3


@known("assert reply.status == 200", "K103: no input ever leaves the log")
def test_weather_that_has_been_replaced_leaves_room_for_more(start, tmp_path):
    scenario = write_scenario(
        tmp_path, ENDLESS, landscape=dict(generate="uniform", fuel=102, side_m=3000), weather=CALM, tick_s=1
    )
    cluster = start(scenario.read_text(), 1, worker_memory="48MiB", tick_ms=20, keep_hours=0, checkpoint_every=0.2)
    cluster.await_tick(0)
    lines = [",".join(map(str, [hour, *CALM.values()])) for hour in range(1500)]
    weather = {"kind": "forecast", "text": "\n".join([",".join(["hours_since_start", *CALM]), *lines])}
    for number in range(40):
        reply = submit(cluster, weather, f"update-{number}")
        if reply.status not in (200, 409):
            raise ValueError(reply.body)
        assert reply.status == 200


@known("assert drafts\\(\\) == ", "K67: an export cannot tell another's draft from a dead one's")
def test_an_export_removes_the_draft_of_one_that_was_killed(tmp_path):
    def drafts():
        return list(out.glob(".unfinished-*"))

    scenario = write_scenario(
        tmp_path,
        1,
        landscape=dict(generate="uniform", fuel=102, side_m=3000),
        weather=CALM,
        tick_s=1,
        ignitions=[dict(x=9, y=9)],
    )
    out = tmp_path / "out"
    (out / ".unfinished-0dead123").mkdir(parents=True)
    succeed("export", "--scenario", scenario, "--out", out)
    assert drafts() == []
