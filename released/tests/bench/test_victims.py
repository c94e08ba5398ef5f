"""The rules by which a fault's victims are chosen, on made-up statuses."""

from harness.faults import Fault, Site, choose


class Racks(Site):
    """Machine 2n and machine 2n + 1 hold the replicas of shard n. The even ones are one zone, and the odd ones another."""

    worker_machines = 22

    def machine_of(self, worker):
        return worker["machine"]

    def zone_of(self, machine):
        return machine % 2


def victims(rule, count=None, struck=(), replicas=2):
    workers = [{"id": n, "machine": n, "shard": n // 2, "spare": False, "cells": 100 - n // 2} for n in range(20)]
    workers += [{"id": n, "machine": n, "shard": None, "spare": True, "cells": 0} for n in (20, 21)]
    status = {"workers": workers, "replicas": replicas}
    return choose(Fault("destroy", rule, count), status, Racks(), set(struck))


def test_no_two_victims_are_partners():
    assert victims("worker", 3) == [0, 2, 4]
    assert victims("worker", 13) is None


def test_the_partner_of_an_earlier_victim_is_left_alone():
    assert victims("worker", struck=[0]) == [2]
    assert victims("worker", struck=[0], replicas=1) == [1]


def test_a_tenth_comes_from_one_zone_and_takes_no_last_replica():
    assert victims("zone") == [0, 2, 4]
    assert victims("zone", struck=[3]) == [0, 4, 6]


def test_a_pair_is_both_replicas_of_one_shard():
    assert victims("pair", struck=[1]) == [2, 3]
