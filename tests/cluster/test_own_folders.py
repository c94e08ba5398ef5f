"""The program keeps nothing in a folder that another user could change, and follows no link to a log or a lock."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from cluster import TIMEOUT_S, TINY, eventually, tickgrid
from fires import Landscape
from harness.local import TICKGRID

OTHER = 54321
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


@pytest.fixture
def public():
    """Unlike pytest's folders, everybody can enter it."""
    usual = Path(tempfile.gettempdir())
    is_open = all(folder.stat().st_mode & 0o001 for folder in [usual, *usual.parents])
    with tempfile.TemporaryDirectory(dir=usual if is_open else "/tmp") as folder:
        os.chmod(folder, 0o755)
        yield Path(folder)


def make(folder, mode=0o755, owner=-1, group=-1):
    folder.mkdir()
    os.chown(folder, owner, group)
    folder.chmod(mode)
    return folder


def init(folder, program=TICKGRID, **how):
    command = [program, "init", TINY, "--dir", folder, "--machines", "127.0.0.1,127.0.0.2,127.0.0.3"]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, **how)


def short_run(folder):
    return tickgrid("up", TINY, "--workers", 1, "--ticks", 2, "--listen", "127.0.0.1:0", "--dir", folder)


def assert_refused(result, why):
    assert result.returncode == 2 and why in result.stderr, result.stderr


@pytest.mark.parametrize("mode, below", [(0o777, ""), (0o1777, ""), (0o777, "run"), (0o757, "deep/run")])
def test_a_folder_in_which_others_may_write_is_refused(public, mode, below):
    shared = make(public / "shared", mode)
    for command in (init, short_run):
        assert_refused(command(shared / below), f"other users may write in {shared};")
    assert not list(shared.iterdir())


@needs_root
def test_every_way_through_another_users_hands_is_refused(public):
    theirs, sticky, mine = make(public / "theirs", owner=OTHER), make(public / "sticky", 0o1777), make(public / "mine")
    (sticky / "link").symlink_to(mine)
    os.lchown(sticky / "link", OTHER, OTHER)
    (public / "my-link").symlink_to(make(theirs / "mine"))
    for folder in (theirs, theirs / "mine", sticky / "link", public / "my-link", mine / ".." / "theirs" / "new"):
        for command in (init, short_run):
            assert_refused(command(folder), "belongs to another user")
    assert_refused(init(make(public / "team", 0o775, group=OTHER) / "run"), "other users may write")

    assert init(mine / "cluster").returncode == 0
    node = ["node", mine / "cluster", "--name", "127.0.0.1", "--data"]
    assert_refused(tickgrid(*node, theirs / "data"), "belongs to another user")
    os.chown(mine / "cluster", OTHER, OTHER)
    assert_refused(tickgrid(*node, mine / "data"), "belongs to another user")


def test_ordinary_places_are_accepted(public):
    (public / "link").symlink_to(make(public / "disk"))
    behind_a_private_folder = make(make(public / "private", 0o700) / "open", 0o777)
    for folder in (make(public / "sticky", 0o1777) / "run", public / "link" / "run", behind_a_private_folder):
        assert init(folder).returncode == 0, folder
    assert init(public / "a" / "b", umask=0).returncode == 0
    assert not [path for path in (public / "a").rglob("*") if path.stat().st_mode & 0o022]


@needs_root
def test_the_users_own_group_and_the_owner_of_the_program_are_trusted(public):
    assert init(make(public / "home", 0o775) / "run").returncode == 0
    checkout = make(public / "checkout", 0o775, OTHER, OTHER)
    assert init(checkout / "run", shutil.copy(TICKGRID, make(checkout / "build"))).returncode == 0


def test_no_link_to_a_log_or_a_lock_is_followed(up, tmp_path):
    thesis, text = tmp_path / "thesis", b"x" * (9 << 20)
    thesis.write_bytes(text)
    run = make(make(tmp_path / "linked") / "run")
    (run / "lock").symlink_to(tmp_path / "absent")
    assert_refused(short_run(run), "is a link")
    assert not (tmp_path / "absent").exists()

    cluster = up(TINY, 1, ticks=2)
    cluster.finish()
    logs = cluster.run_dir / "logs"
    for name in ("gateway-0.log", "store-0.log.1"):
        (logs / name).unlink(missing_ok=True)
        (logs / name).symlink_to(thesis)
    (logs / "store-0.log").write_bytes(b"old\n" * (3 << 20))
    up(TINY, 1, ticks=2, stay=True).await_state("finished")
    eventually("the log to be cut", lambda: (logs / "store-0.log").stat().st_size < 1 << 20)
    assert thesis.stat().st_size == len(text) and thesis.read_bytes() == text


@needs_root
def test_another_users_import_cache_is_not_believed(tmp_path, own_cache):
    land = Landscape(tmp_path)
    scenario, without_importer = land.scenario(land.layers(), ticks=2), os.environ | {"TICKGRID_PYTHON": "/none"}
    assert tickgrid("reference", scenario).returncode == 0
    assert tickgrid("reference", scenario, env=without_importer).returncode == 0
    os.chown(tmp_path / "cache", OTHER, OTHER)
    assert tickgrid("reference", scenario, env=without_importer).returncode != 0
    imported_again = tickgrid("reference", scenario)
    assert imported_again.returncode == 0 and "belongs to another user" in imported_again.stderr


def test_nobody_else_can_open_what_is_locked(public):
    assert short_run(public / "run").returncode == 0
    for locked in ("lock", "stores/0", "stores/1", "stores/2", "etcd"):
        assert (public / "run" / locked).stat().st_mode & 0o077 == 0, locked
