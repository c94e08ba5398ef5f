"""`tickgrid verify` finds what is wrong with a run's stores, and nothing else."""

import pytest
from cluster import TINY, eventually, tickgrid
from hotspot import steady_fire
from whole_runs import finish_whole


def flip_a_bit(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def cut_short(path):
    path.write_bytes(path.read_bytes()[:-1])


@pytest.fixture
def copies(up):
    """The three copies of a saved chunk, in a run that has ended."""
    cluster = up(TINY, 1, tick_ms=0, ticks=60, checkpoint_every=0, stay=True)
    cluster.await_state("finished")

    def chunks_of(store):
        return {path.name for path in cluster.run_dir.glob(f"stores/{store}/*.chunk")}

    eventually("three copies", lambda: chunks_of(0) == chunks_of(1) == chunks_of(2))
    largest = max((finish_whole(cluster) / "stores" / "0").iterdir(), key=lambda path: path.stat().st_size)
    return sorted(cluster.run_dir.glob(f"stores/*/{largest.name}"))


def verify(copies):
    return tickgrid("verify", "--dir", copies[0].parents[2])


def test_a_sound_run_adds_up_to_the_reference(copies, reference):
    result = verify(copies)
    assert result.returncode == 0, result.stdout
    assert "saved tick 59" in result.stdout and reference(TINY)[59]["digest"] in result.stdout


@pytest.mark.parametrize("harm", [flip_a_bit, cut_short])
def test_a_damaged_copy_is_named(copies, harm):
    harm(copies[1])
    result = verify(copies)
    assert result.returncode == 1
    assert [copy for copy in copies if str(copy) in result.stdout] == [copies[1]]


def test_missing_copies(copies):
    for copy, exit_status, verdict in zip(copies, [0, 1, 1], ["missing", "only one copy left", "lost"], strict=True):
        copy.unlink()
        result = verify(copies)
        assert result.returncode == exit_status and f"{verdict}: " in result.stdout


def test_a_live_run_that_keeps_deleting_checkpoints_is_sound(up, tmp_path):
    cluster = up(steady_fire(ticks=1_000_000).write(tmp_path), 2, tick_ms=10, checkpoint_every=0.1)
    cluster.await_tick(0, "saved_tick")
    for _ in range(20):
        result = tickgrid("verify", "--dir", cluster.run_dir)
        assert result.returncode == 0, result.stdout + result.stderr


def test_a_stopped_cluster_is_unsound_only_if_a_file_is_damaged(machines):
    cluster = machines(TINY, 3, tick_ms=0, ticks=60)
    cluster.start(0, 1, 2)
    cluster.await_exit()
    command = ["verify", "--cluster", cluster.cluster, "--data", *map(cluster.data, range(3))]
    result = tickgrid(*command)
    assert result.returncode == 3 and result.stdout.splitlines()[-1] == "UNKNOWN", result.stdout

    flip_a_bit(max(cluster.folder.glob("data-*/store/*"), key=lambda path: path.stat().st_size))
    result = tickgrid(*command)
    assert result.returncode == 1 and result.stdout.endswith("NOT SOUND\n"), result.stdout
