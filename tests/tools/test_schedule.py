"""Which tests the queue starts, and when."""

from checks.costs import Cost
from checks.jobs import PytestJob
from checks.schedule import Schedule, in_order, usual_load
from checks.steal import Steal


def job(seconds, cores=1, lane="disk", only_computes=False):
    tests = {"test": Cost(seconds, seconds * cores)}
    return PytestJob(suite="some", tests=tests, only_computes=only_computes, lane=lane, environment={}, file="")


def test_the_longest_start_first_and_the_lanes_keep_in_step():
    jobs = [job(seconds) for seconds in (1, 3, 2, 2)] + [job(seconds, lane="memory") for seconds in (40, 60)]
    assert [each.seconds for each in in_order(jobs)] == [3, 60, 2, 40, 2, 1]


def test_a_test_takes_as_much_room_as_it_uses():
    for cores, at_once in {0.01: 17, 1: 12, 2: 6, 30: 3}.items():
        schedule = Schedule([job(10, cores)] * 50, cores=32, load=12)
        running = list(schedule.starts([]))
        assert len(running) == at_once and not list(schedule.starts(running))
        assert len(list(schedule.starts(running[1:]))) == 1


def test_what_only_computes_has_half_the_cores_until_the_others_have_ended():
    schedule = Schedule([job(10), *[job(10, only_computes=True)] * 50], cores=32, load=12)
    waiting, *computing = schedule.starts([])
    assert not waiting.only_computes and len(computing) == 16
    assert len(list(schedule.starts(computing))) == 16


def test_on_two_cores_the_tests_take_turns():
    schedule = Schedule([job(10), job(5), job(20, only_computes=True)], cores=2, load=usual_load(2))
    assert [[each.seconds for each in schedule.starts([])] for _ in range(4)] == [[10], [5], [20], []]


def test_fewer_start_while_the_host_steals():
    for stolen, at_once in {0: 12, 0.25: 9, 0.9: 8}.items():
        assert len(list(Schedule([job(10)] * 50, cores=32, load=12).starts([], stolen))) == at_once


def test_only_recent_steal_counts(tmp_path, monkeypatch):
    steal = Steal(tmp_path / "stat")
    for now_s, idle, stolen, share in (0, 0, 900, 0), (20, 300, 1000, 0.25), (60, 700, 1000, 0):
        monkeypatch.setattr("checks.steal.time.monotonic", lambda: now_s)
        (tmp_path / "stat").write_text(f"cpu  5 0 5 {idle} 0 0 0 {stolen} 0 0\ncpu0 1 0 1 1 0 0 0 1 0 0\n")
        assert steal.share() == share
