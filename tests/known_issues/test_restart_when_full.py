"""A fast-growing run that has halted for memory, one of whose workers restarts."""

import pytest
from showing import disc, kill_worker, known, within


@known(r"assert within\(12, answers\)", "K99: a tick is published before its messages are known to fit")
@pytest.mark.parametrize("limit_mib", [52, 54, 56, 58])
def test_it_answers_again(start, tmp_path, limit_mib):
    def answers():
        return cluster.gateway.request("GET", "/v1/cells?x=1048570&y=1048580&width=1&height=1").status == 200

    def await_halt(after_generation):
        def is_halted(now):
            return now["state"] == "halted" and now["reason_kind"] == "out_of_memory" and now["at_rest"]

        return cluster.await_status("a halt", lambda now: now["generation"] > after_generation and is_halted(now))

    scenario = disc(tmp_path, (0, 100), (60, 1500), (180, 4300), ember_rate=4000, ember_reach=2000)
    cluster = start(scenario, 3, worker_memory=f"{limit_mib}MiB", recovery="rebuild")
    before = await_halt(0)
    kill_worker(cluster, 0)
    await_halt(before["generation"])
    assert within(12, answers)
