"""deploy/slurm/members.sbatch under the real Slurm of test_slurm.py."""

import time

from cluster import eventually
from harness.local import ROOT, TICKGRID
from odds import files_in, grass_fire, snapshot_of, write_towns
from snapshots import succeed
from test_slurm import pytestmark, slurm

__all__ = ["pytestmark", "slurm"]


def test_an_array_job_gives_the_same_bytes_though_a_node_is_lost(slurm, up, tmp_path):
    words = ["forecast", "--from", snapshot_of(up, grass_fire(tmp_path), 20), "--hours=1", "--members=7"]
    words += ["--places", write_towns(tmp_path)]
    succeed(*words, "--out", tmp_path / "whole")
    # The first task on n2 hangs, so it is surely running when that node is taken down.
    (program := tmp_path / "hanging").write_text(
        f'#!/bin/sh\n[ "$SLURMD_NODENAME" = n2 ] && echo $SLURM_JOB_ID >hung && exec sleep 900\nexec {TICKGRID} "$@"\n'
    )
    program.chmod(0o755)
    options = ["--parsable", "--array=0-4", "--cpus-per-task=1", "--mem-per-cpu=0", f"--export=ALL,TICKGRID={program}"]
    job = slurm("sbatch", *options, ROOT / "deploy/slurm/members.sbatch", "parts", *words)
    slurm("sbatch", f"--dependency=afterany:{job}", "--wrap", f"{TICKGRID} merge parts/* --out odds")
    hung = eventually("a task on n2", lambda: (tmp_path / "hung").exists() and (tmp_path / "hung").read_text().strip())
    slurm("scontrol", "update", "NodeName=n2", "State=DOWN", "Reason=test")

    def has_ended():
        """A requeued task would wait two minutes. Slurm refuses to launch one in the second that it was ended in."""
        if "Reason=BeginTime" in slurm("scontrol", "show", "job", hung):
            time.sleep(2)
            slurm("scontrol", "update", f"JobId={hung}", "StartTime=now")
        return not slurm("squeue", "--noheader")

    eventually("the jobs to end", has_ended)
    assert files_in(tmp_path / "odds") == files_in(tmp_path / "whole")
