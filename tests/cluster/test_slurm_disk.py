"""The Slurm job starts its nodes on the disks that the run began on, or not at all. Slurm's commands are stand-ins."""

import os
import subprocess

import pytest
from cluster import PATIENCE_S
from harness.local import ROOT


@pytest.mark.parametrize("noted", ["/disks/of-the-run\n", "", None])
def test_the_job_never_guesses_where_the_disks_are(tmp_path, noted):
    (tmp_path / "cluster.toml").write_text('name = "fire"\n')
    (tmp_path / "slurm-nodes").write_text("node1\n")
    if noted is not None:
        (tmp_path / "slurm-disk").write_text(noted)
    for name, body in {"scontrol": "echo node1", "srun": 'echo "started on $TICKGRID_DISK"'}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{body}\n")
        (tmp_path / name).chmod(0o755)
    command = ["bash", ROOT / "deploy/slurm/tickgrid.sbatch", "fire.toml", tmp_path]
    settings = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    job = subprocess.run(command, env=settings, capture_output=True, text=True, timeout=PATIENCE_S)
    assert job.stdout == (f"started on {noted}" if noted else "")
    assert noted or (job.returncode == 2 and "set TICKGRID_DISK" in job.stderr)
