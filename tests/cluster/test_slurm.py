"""deploy/slurm/tickgrid.sbatch under a real Slurm of four nodes, all on loopback in namespaces of their own."""

import json
import os
import re
import shutil
import socket
import subprocess
import time

import pytest
from cluster import TIMEOUT_S, eventually
from harness import golden
from harness.local import ROOT, TICKGRID
from hotspot import steady_fire

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("slurmd") or subprocess.run(["unshare", "--net", "--pid", "true"]).returncode,
    reason="needs Debian's slurm-wlm, and the rights to make namespaces",
)

CONFIG = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
SchedulerType=sched/builtin
MailProg=/bin/true
StateSaveLocation={folder}
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdLogFile={folder}/%n.log
SlurmdParameters=config_overrides
KillWait=120
NodeName=n[1-4] NodeHostname={host} NodeAddr=127.0.1.[1-4] Port=[7001-7004] CPUs=1
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=ALL Default=YES PriorityTier=1 GraceTime=120
PartitionName=urgent Nodes=ALL PriorityTier=2 Hidden=YES
"""
# Slurm resolves nothing while 127.0.0.1 is the only address.
DAEMONS = """
ip link set lo up && ip address add 127.0.1.1/32 dev lo
for node in n1 n2 n3 n4; do slurmd -D -N $node & done
touch ready
exec slurmctld -D
"""


@pytest.fixture
def slurm(tmp_path):
    """slurm(*words) runs a command where the daemons are, and gives its output. They all end with their namespace."""
    (tmp_path / "slurm.conf").write_text(CONFIG.format(host=socket.gethostname().split(".")[0], folder=tmp_path))
    settings = {"SLURM_CONF": tmp_path / "slurm.conf", "TICKGRID": TICKGRID, "TICKGRID_DISK": tmp_path / "disk"}
    how = {"cwd": tmp_path, "env": os.environ | settings}
    apart = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
    with subprocess.Popen([*apart, "sh", "-c", DAEMONS], stderr=subprocess.DEVNULL, **how) as daemons:

        def inside(*words):
            command = ["nsenter", f"--net=/proc/{daemons.pid}/ns/net", *map(str, words)]
            return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S, **how).stdout.strip()

        try:
            eventually("the namespaces", (tmp_path / "ready").exists)
            eventually(
                "four idle nodes",
                lambda: inside("sinfo", "--noheader", "--partition=all", "--format=%D %t") == "4 idle",
            )
            yield inside
        finally:
            daemons.kill()
    for log in tmp_path.glob("slurm-*.out"):
        print(log.read_text())
    shutil.rmtree(tmp_path / "disk", ignore_errors=True)


def test_a_job_that_is_preempted_with_a_grace_time_is_requeued(slurm, tmp_path):
    scenario = steady_fire(ticks=1_000_000).write(tmp_path)
    options = ["--workers-per-machine=1", "--threads=1"]
    job = slurm("sbatch", "--parsable", ROOT / "deploy/slurm/tickgrid.sbatch", scenario, "cluster", *options)
    eventually(
        "a tick", lambda: json.loads(slurm(TICKGRID, "status", "--cluster=cluster", "--json") or "{}").get("tick")
    )
    urgent = slurm("sbatch", "--parsable", "--partition=urgent", "--nodes=4", "--exclusive", "--wrap=true")
    eventually("the urgent job", lambda: "JobState=COMPLETED" in slurm("scontrol", "show", "job", urgent))
    assert "JobState=PENDING" in slurm("scontrol", "show", "job", job)


def test_a_job_saves_and_resumes_when_out_of_time_and_when_preempted(slurm, tmp_path):
    scenario = steady_fire(ticks=1_000_000).write(tmp_path)
    options = ["--tick-ms=20", "--workers-per-machine=1", "--replicas=1", "--checkpoint-every=0"]
    job = slurm("sbatch", "--parsable", ROOT / "deploy/slurm/tickgrid.sbatch", scenario, "cluster", *options)

    def hurry():
        """A requeued job would wait two minutes. Slurm refuses to launch one in the second that it was ended in."""
        if "JobState=PENDING" in slurm("scontrol", "show", "job", job):
            time.sleep(2)
            slurm("scontrol", "update", f"JobId={job}", "StartTime=now")

    def await_running(generation, other_than=None):
        def probe():
            hurry()
            status = json.loads(slurm(TICKGRID, "status", "--cluster=cluster", "--json") or "{}")
            is_running = status.get("state") == "running" and status["tick"] is not None
            return is_running and status["generation"] >= generation and status["run"] != other_than and status

        return eventually(f"generation {generation} to run", probe)

    first = await_running(1)
    slurm("scancel", "--batch", "--signal=USR1", job)
    second = await_running(first["generation"] + 1)
    assert second["saved_tick"] >= first["tick"]

    # Preempted, and given a node that has none of its data in place of one that is gone.
    slurm("scontrol", "update", "NodeName=n1", "State=DRAIN", "Reason=test")
    shutil.copytree(tmp_path / "cluster/credentials", tmp_path / "client")
    settings = tmp_path / "cluster/cluster.toml"
    settings.write_text(settings.read_text().replace("tick_ms = 20", "tick_ms = 21"))
    slurm("scontrol", "requeue", job)
    third = await_running(1, other_than=second["run"])
    assert third["origin"]["run"] == second["run"] and third["origin"]["tick"] >= second["tick"] > second["saved_tick"]

    assert "tick_ms = 21" in settings.read_text()
    as_before = ["--authority=client/authority.pem", "--token-file=client/read.token"]
    for url in "https://127.0.1.2:8700", "https://127.0.1.4:8700":
        eventually("an answer", lambda: third["run"] in slurm(TICKGRID, "status", "--json", "--url", url, *as_before))

    # Without a final snapshot it goes back to the nodes that have its disks.
    slurm("scontrol", "update", "NodeName=n1", "State=RESUME")
    slurm("scontrol", "update", "NodeName=n2", "State=DRAIN", "Reason=test")
    slurm("scontrol", "requeuehold", job)
    eventually("the job to end", lambda: "JobState=PENDING" in slurm("scontrol", "show", "job", job))
    (tmp_path / "cluster/snapshots/final").unlink()
    slurm("scontrol", "release", job)

    def waits_for_its_own_nodes():
        hurry()
        return "ReqNodeList=n[2-4]" in slurm("scontrol", "show", "job", job).replace("n2,n3,n4", "n[2-4]")

    eventually("it to ask for its own nodes", waits_for_its_own_nodes)
    slurm("scontrol", "update", "NodeName=n2", "State=RESUME")
    fourth = await_running(third["generation"] + 1)
    assert fourth["run"] == third["run"] and fourth["saved_tick"] >= third["tick"]

    slurm(TICKGRID, "save", "--cluster=cluster")
    name = re.search(r'name = "(.*)"', (tmp_path / "cluster/cluster.toml").read_text())[1]
    report = slurm(TICKGRID, "verify", "--cluster=cluster", "--data", *tmp_path.glob(f"disk/{name}/*"))
    tick, digest = re.search(r"saved tick (\d+).* digest (\w+)", report).groups()
    assert golden.reference(scenario, "--ticks", int(tick) + 1)[-1]["digest"] == digest

    slurm(TICKGRID, "stop", "--cluster=cluster")
    eventually("the job to complete", lambda: "JobState=COMPLETED" in slurm("scontrol", "show", "job", job))
