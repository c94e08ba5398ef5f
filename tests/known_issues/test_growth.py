"""What grows with a run's age, or with the machines that it has seen, and never gives way."""

from fires import CALM, write_scenario
from showing import ENDLESS, known
from test_input_limits import submit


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
