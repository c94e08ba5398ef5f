"""Runs that wait for an operator though they need not."""

from showing import disc, known, some_machines, within


@known("assert within", "K108: both stores that stayed must witness the coming of a third")
def test_a_drained_machine_that_returns_stands_in_for_a_lost_one(three_machines):
    machines = three_machines
    machines.start(0, 1, 2)
    machines.await_status("a whole run", lambda now: now["saved_tick"] and not now["missing_etcd_members"])
    machines.nodes[2].terminate()
    machines.await_exit(2)
    last = machines.await_tick(0)["tick"]
    machines.kill(1)
    machines.forget_disks(1)
    machines.start(2)
    assert within(25, lambda: (machines.gateway.status()["saved_tick"] or 0) > last + 500)


@known("assert .had begun. not in", "K110: a mark with no name may be any run's")
def test_a_branch_begins_beside_a_false_mark_with_no_name(start, tmp_path):
    start(disc(tmp_path, (0, 20)), 1, tick_ms=0, ticks=10, snapshots=tmp_path / "first").finish()
    with some_machines(tmp_path / "scenario.toml", 3, tmp_path / "cluster", from_=tmp_path / "first/final") as branch:
        branch.start(0, 1, 2, workers=0)
        branch.await_tick(9, "saved_tick")
        branch.order("stop")
        branch.await_exit()
        (branch.data(0) / "begun").write_text("")
        branch.start(0, 1, 2)
        status = branch.await_status("a verdict", lambda now: "had begun" in now["reason"] or (now["tick"] or 0) > 15)
        assert "had begun" not in status["reason"]
