"""What the map says around an amendment. The checks are in web/test/amendments.cjs."""

import pytest
from cluster import tickgrid
from odds import grass_fire
from test_map import visit

pytestmark = pytest.mark.usefixtures("own_cache")

IGNITION = dict(kind="ignite", x=100, y=100)
FIREBREAK = dict(kind="firebreak", line=[[50, 0], [50, 200]], width_m=60)


def running(up, tmp_path, **options):
    cluster = up(grass_fire(tmp_path, 1_000_000, tick_s=1), 1, **options)
    cluster.await_tick(0)
    return cluster


def apply(cluster, *inputs):
    for one in inputs:
        cluster.await_tick(cluster.gateway.add_input(one, one["kind"]))


def test_a_paused_fire_is_drawn_after_an_undo_though_its_owners_cannot_be_had(up, tmp_path):
    cluster = running(up, tmp_path)
    cluster.gateway.post("/v1/pause")
    cluster.await_status("the rest", lambda status: status["at_rest"])
    cluster.gateway.add_input(FIREBREAK, "cut")
    visit(cluster, "amendments.cjs", "paused", state="halted")


def test_an_amended_branch_is_still_called_a_branch(up, tmp_path):
    original = running(up, tmp_path)
    original.gateway.post("/v1/save")
    done = tickgrid("snapshot", "--dir", original.run_dir, "--out", tmp_path / "snapshot")
    assert done.returncode == 0, done.stderr
    original.crash()
    branch = up(tmp_path / "fire.toml", 1, name="branch", **{"from": tmp_path / "snapshot"})
    origin = branch.await_state("running")["origin"]
    apply(branch, IGNITION, FIREBREAK)
    visit(branch, "amendments.cjs", "branch")
    assert [one["branched_from_tick"] for one in branch.gateway.status()["supersedes"]] == 2 * [origin["tick"]]


@pytest.mark.parametrize("case", ["no_picture", "two_tabs", "line_in_view"])
def test_an_undo_leaves_nothing_untrue_on_the_page(up, tmp_path, case):
    cluster = running(up, tmp_path)
    apply(cluster, IGNITION, FIREBREAK)
    visit(cluster, "amendments.cjs", case)


@pytest.mark.parametrize("case", ["wind", "no_reserve"])
def test_the_page_has_true_figures_or_none(up, tmp_path, case):
    cluster = running(up, tmp_path)
    apply(cluster, dict(kind="wind", speed_m_s=3, from_deg=90, hold=True))
    visit(cluster, "amendments.cjs", case)
