"""The Slurm job starts its nodes on the disks that the run began on, or not at all. Slurm's commands are stand-ins."""

import os
import shutil
import subprocess
import tomllib

import pytest
from cluster import TIMEOUT_S, TINY
from harness.local import ROOT, TICKGRID
from machines import machine_name
from test_own_folders import OTHER, assert_refused, make, needs_root, public

__all__ = ["public"]  # a fixture

STAND_INS = {
    "scontrol": "echo node1",
    "sinfo": "echo node1 node1",
    "srun": 'echo "started on $TICKGRID_DISK"',
    "tickgrid": """echo 'name = "fire"' >cluster.toml""",
}


def submit(folder, stand_ins=None, options=(), **settings):
    for name, body in (STAND_INS | (stand_ins or {})).items():
        (folder / name).write_text(f"#!/bin/bash\n{body}\n")
        (folder / name).chmod(0o755)
    command = ["bash", ROOT / "deploy/slurm/tickgrid.sbatch", "fire.toml", folder, *options]
    settings |= {"PATH": f"{folder}:{os.environ['PATH']}", "SLURM_JOB_NODELIST": "node1", "SLURMD_NODENAME": "node1"}
    return subprocess.run(command, env=settings, cwd=folder, capture_output=True, text=True, timeout=TIMEOUT_S)


@pytest.mark.parametrize("noted", ["/disks/of-the-run\n", "", None])
def test_the_job_never_guesses_where_the_disks_are(tmp_path, noted):
    (tmp_path / "cluster.toml").write_text('name = "fire"\n')
    (tmp_path / "slurm-nodes").write_text("node1\n")
    if noted is not None:
        (tmp_path / "slurm-disk").write_text(noted)
    job = submit(tmp_path)
    assert job.stdout == (f"started on {noted}" if noted else "")
    assert noted or (job.returncode == 2 and "set TICKGRID_DISK" in job.stderr)


def test_a_job_that_is_submitted_again_needs_no_reminder_of_the_disks(tmp_path):
    assert submit(tmp_path, TICKGRID_DISK="/disks/chosen").stdout == "started on /disks/chosen\n"
    assert submit(tmp_path).stdout == "started on /disks/chosen\n"
    assert submit(tmp_path, TICKGRID_DISK="/disks/chosen").stdout == "started on /disks/chosen\n"


def test_a_relative_folder_is_noted_so_that_a_job_from_elsewhere_finds_it(tmp_path):
    for settings in {"TICKGRID_DISK": "disks"}, {}, {"TICKGRID_DISK": "disks"}:
        assert submit(tmp_path, **settings).stdout == f"started on {tmp_path}/disks\n"


@pytest.mark.parametrize("at_first", [{}, {"TICKGRID_DISK": "/disks/chosen"}], ids=["default", "chosen"])
def test_a_job_that_is_submitted_again_with_other_disks_is_refused(tmp_path, at_first):
    disks = submit(tmp_path, **at_first).stdout.split()[-1]
    job = submit(tmp_path, TICKGRID_DISK="/disks/other")
    assert (job.returncode, job.stdout) == (2, "") and disks in job.stderr


def test_a_job_that_has_moved_does_not_repeat_the_zones_of_its_old_nodes(tmp_path):
    (tmp_path / "cluster.toml").write_text('name = "fire"\n')
    (tmp_path / "snapshots/final").mkdir(parents=True)
    stand_ins = {"tickgrid": STAND_INS["tickgrid"] + '; echo "$@"'}
    job = submit(tmp_path, stand_ins, ["--zone", "east=old1"], TICKGRID_DISK="/disks")
    assert "--moved-from" in job.stdout and "old1" not in job.stdout


@pytest.mark.parametrize(
    "nodes, roles",
    [
        ("a b c d x", {"etcd": "a b c d x", "gateways": "b a", "no_workers": "a x", "no_store": "b"}),
        ("w x y z", {"etcd": "w x y", "gateways": "x w", "no_workers": "w", "no_store": "x"}),
        ("a b f", {"etcd": "a b f", "gateways": "b f", "no_workers": "a", "no_store": ""}),
    ],
)
def test_a_job_that_gets_fewer_nodes_hands_on_the_roles_that_it_was_first_given(up, tmp_path, nodes, roles):
    def submit_on(names):
        stand_ins = {"sinfo": f"for name in {names}; do echo $name $name; done", "scontrol": 'printf "%s\\n" $3'}
        options = ["--etcd=a,b,c,d,e", "--gateways", "b,f", "--no-workers=a,e", "--no-store=b", "--lasting=a,b,c,d,e"]
        job = submit(tmp_path, stand_ins, options, TICKGRID=TICKGRID, TICKGRID_DISK="/disks")
        assert job.returncode == 0, job.stderr

    shutil.copy(TINY, tmp_path / "fire.toml")
    submit_on("a b c d e f")
    (tmp_path / "slurm-nodes").write_text("a b c d e f\n")
    up(TINY, 1, tick_ms=0, ticks=5, snapshots=tmp_path / "snapshots").finish()
    submit_on(nodes)
    machines = tomllib.loads((tmp_path / "cluster.toml").read_text())["machines"]
    assert {role: " ".join(machines[role]) for role in roles} == roles


def test_a_node_that_cannot_learn_its_name_does_not_start(tmp_path):
    stand_ins = {"srun": 'shift 5; exec "$@"', "tickgrid": 'echo "$@"'}
    submit(tmp_path, TICKGRID_DISK="/disks")
    assert "--data /disks/fire/node1" in submit(tmp_path, stand_ins).stdout
    job = submit(tmp_path, stand_ins | {"sinfo": "exit 1"})
    assert job.returncode != 0 and job.stdout == ""


@needs_root
def test_no_node_starts_on_disks_that_another_user_could_change(public):
    job, mine, link = make(public / "job"), make(public / "mine"), make(public / "sticky", 0o1777) / "link"
    link.symlink_to(mine)
    os.lchown(link, OTHER, OTHER)
    shutil.copy(TINY, job / "fire.toml")
    names = [machine_name(number) for number in range(3)]
    assert submit(job, {"sinfo": f"printf 'node %s\\n' {' '.join(names)}"}, TICKGRID=TICKGRID).returncode == 0

    stand_ins = {"sinfo": f"echo node1 {names[0]}", "srun": 'shift 5; exec "$@"'}
    for disks, why in [
        (link, "belongs to another user"),
        (make(public / "theirs", owner=OTHER), "belongs to another user"),
        (make(public / "open", 0o777), "other users may write"),
    ]:
        (job / "slurm-disk").unlink()
        assert_refused(submit(job, stand_ins, TICKGRID=TICKGRID, TICKGRID_DISK=disks), why)
        assert not list(disks.iterdir())
