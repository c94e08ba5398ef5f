"""What a container does to the program, without a container: its limits, its volumes and the manifest's commands."""

import os
import re
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
import yaml
from cluster import TIMEOUT_S, TINY, assert_published, eventually
from harness import golden
from harness.gateway import Gateway
from harness.local import ROOT, TICKGRID
from hotspot import steady_fire
from machines import BASE_PORT, Machines, machine_name
from test_own_folders import assert_refused, init, make, needs_root, public

__all__ = ["public"]
LINGER_S = 5


def test_a_run_fits_into_a_limit_on_address_space(tmp_path, reference):
    words = ["up", TINY, "--workers=1", "--dir", tmp_path / "run", "--listen=127.0.0.1:0", "--ticks=5", "--json"]
    command = ["prlimit", f"--as={8 << 30}", TICKGRID, *words]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 0, result.stderr
    records = golden.parse_lines(result.stdout)
    assert records[-1]["tick"] == 4
    assert_published(records, reference(TINY))


def test_an_etcd_that_cannot_start_is_quoted(up, tmp_path):
    """It is a real one, with too little room to map its database."""
    cramped = tmp_path / "etcd"
    cramped.write_text(f'#!/bin/sh\nexec prlimit --as={2 << 30} {shutil.which("etcd")} "$@"\n')
    cramped.chmod(0o755)
    cluster = up(TINY, 1, environment={"TICKGRID_ETCD": str(cramped)})
    said = eventually("a complaint", lambda: re.search(r"etcd \d exited .*", cluster.complaints()))[0]
    assert re.search("cannot allocate memory|out of memory|failed to reserve|pthread_create failed", said)


def test_only_the_volume_that_is_named_is_trusted(public):
    volume, neighbour = make(public / "data", 0o777), make(public / "data2", 0o777)
    assert_refused(init(volume / "run"), "TICKGRID_TRUSTED_VOLUMES")
    trusting = os.environ | {"TICKGRID_TRUSTED_VOLUMES": f"/absent::{volume}/"}
    assert_refused(init(neighbour / "run", env=trusting), "other users may write")
    assert init(volume / "run", env=trusting).returncode == 0


class Pods(Machines):
    """Runs the manifest's commands as its user. Folders stand for its volumes, and loopback addresses for its names."""

    def __init__(self, folder, stack):
        documents = yaml.safe_load_all((ROOT / "deploy/containers/kubernetes.yaml").read_text())
        self.specs = {each["kind"]: each["spec"] for each in documents}
        self.folder, self.nodes, self.count = folder, {}, self.specs["StatefulSet"]["replicas"]
        self.program = shutil.copy(TICKGRID, folder)
        shutil.copy(shutil.which("etcd"), folder)
        stack.callback(self.forget_disks)
        stack.callback(self.crash)

    def mount(self, volume, group):
        """As the kubelet does, at its most thorough."""
        volume.mkdir(exist_ok=True)
        for path in [volume, *volume.rglob("*")]:
            os.chown(path, -1, group, follow_symlinks=False)
            path.chmod(path.stat().st_mode | (0o2770 if path.is_dir() else 0o660))

    def run(self, kind, number=0, *more):
        pod = self.specs[kind]["template"]["spec"]
        (container,), user = pod["containers"], pod["securityContext"]
        volumes = {"shared": self.folder / "shared", "data": self.folder / f"volume-{number}"}
        paths = {mount["mountPath"]: volumes[mount["name"]] for mount in container["volumeMounts"]}
        for volume in paths.values():
            if volume.name != "shared" or not self.nodes:
                self.mount(volume, user["fsGroup"])

        def here(text):
            text = re.sub("|".join(paths), lambda path: str(paths[path[0]]), text).replace(
                "$(POD)", f"tickgrid-{number}"
            )
            service = self.specs["StatefulSet"]["serviceName"]
            return re.sub(rf"tickgrid-(\d)\.{service}", lambda name: machine_name(int(name[1])), text)

        variables = {each["name"]: here(each["value"]) for each in container["env"] if "value" in each}
        with open(self.folder / f"node-{number}.log", "ab") as log:
            return subprocess.Popen(
                [self.program, *map(here, container["args"]), *more],
                env=variables | {"TICKGRID_TEST": str(self.folder)},
                user=user["runAsUser"],
                group=user["runAsGroup"],
                extra_groups=[user["fsGroup"]],
                cwd="/",
                stdout=log,
                stderr=log,
            )

    def data(self, number):
        return self.folder / f"volume-{number}" / "node"

    def start_all(self):
        self.forget_disks()
        for number in range(self.count):
            self.nodes[number] = self.run("StatefulSet", number)
        secrets = self.folder / "shared/cluster/credentials"
        token = (secrets / "operator.token").read_text().strip()
        self.gateway = Gateway(
            f"https://{machine_name(0)}:{BASE_PORT}", str(secrets / "authority.pem"), token, TIMEOUT_S
        )


@needs_root
def test_the_manifests_pods_run_and_resume_on_their_volumes(public, reference):
    scenario = steady_fire(ticks=1_000_000, radius=20).write(make(public / "shared", 0o755))
    scenario = Path(shutil.move(scenario, public / "shared/fire.toml"))
    with ExitStack() as stack:
        pods = Pods(public, stack)
        job = pods.run("Job", 0, f"--base-port={BASE_PORT}", "--threads=1")
        assert job.wait(TIMEOUT_S) == 0, pods.said(0)
        pods.start_all()
        pods.await_tick(5)
        for node in pods.nodes.values():
            node.terminate()
        for node in pods.nodes.values():
            node.wait(TIMEOUT_S)
        pods.crash()
        pods.start_all()
        last = pods.await_tick(5)["tick"] + 10
        assert_published(pods.stream(last), reference(scenario, "--ticks", last + 1))


@needs_root
def test_the_manifests_pods_outlast_a_stop(public):
    """The kubelet would start them again, and that lifts a stop."""
    shutil.move(
        steady_fire(ticks=1_000_000, radius=20).write(make(public / "shared", 0o755)), public / "shared/fire.toml"
    )
    with ExitStack() as stack:
        pods = Pods(public, stack)
        assert pods.run("Job", 0, f"--base-port={BASE_PORT}", "--threads=1").wait(TIMEOUT_S) == 0, pods.said(0)
        pods.start_all()
        pods.await_tick(5)
        stopped = pods.gateway.post("/v1/stop").json()["tick"]
        with pytest.raises(subprocess.TimeoutExpired):
            pods.nodes[0].wait(3 * LINGER_S)
        assert [node.poll() for node in pods.nodes.values()] == [None] * 3
        assert pods.gateway.status()["tick"] == stopped
        pods.gateway.post("/v1/resume")
        pods.await_tick(stopped + 1)


@needs_root
def test_a_restart_of_all_the_pods_lifts_no_stop(public):
    shutil.move(
        steady_fire(ticks=1_000_000, radius=20).write(make(public / "shared", 0o755)), public / "shared/fire.toml"
    )
    with ExitStack() as stack:
        pods = Pods(public, stack)
        assert pods.run("Job", 0, f"--base-port={BASE_PORT}", "--threads=1").wait(TIMEOUT_S) == 0, pods.said(0)
        pods.start_all()
        pods.await_tick(5)
        stopped = pods.gateway.post("/v1/stop").json()["tick"]
        before = pods.await_tick(stopped, "saved_tick")
        pods.crash()
        pods.start_all()
        status = pods.await_status("a new generation", lambda now: now["generation"] > before["generation"])
        assert status["intent"] == "stop"
        pods.await_status("it to rest", lambda now: now["reason"] == "stopped by the operator")
        pods.gateway.post("/v1/resume")
        pods.await_tick(stopped + 1)
