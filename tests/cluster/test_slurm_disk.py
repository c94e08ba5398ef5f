"""The Slurm job starts its nodes on the disks that the run began on, or not at all. Slurm's commands are stand-ins."""

import os
import subprocess

import pytest
from cluster import TIMEOUT_S
from harness.local import ROOT

STAND_INS = {
    "scontrol": "echo node1",
    "sinfo": "echo node1",
    "srun": 'echo "started on $TICKGRID_DISK"',
    "tickgrid": """echo 'name = "fire"' >cluster.toml""",
}


def submit(folder, stand_ins=None, **settings):
    for name, body in (STAND_INS | (stand_ins or {})).items():
        (folder / name).write_text(f"#!/bin/bash\n{body}\n")
        (folder / name).chmod(0o755)
    command = ["bash", ROOT / "deploy/slurm/tickgrid.sbatch", "fire.toml", folder]
    settings |= {"PATH": f"{folder}:{os.environ['PATH']}", "SLURM_JOB_NODELIST": "node1"}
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


def test_a_node_that_cannot_learn_its_name_does_not_start(tmp_path):
    stand_ins = {"srun": 'shift 4; exec "$@"', "tickgrid": 'echo "$@"'}
    submit(tmp_path, TICKGRID_DISK="/disks")
    assert "--data /disks/fire/node1" in submit(tmp_path, stand_ins).stdout
    job = submit(tmp_path, stand_ins | {"sinfo": "exit 1"})
    assert job.returncode != 0 and job.stdout == ""
