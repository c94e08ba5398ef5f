"""Settings with which etcd would be stranded are refused before they do harm."""

import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster import TIMEOUT_S, TINY, eventually, tickgrid
from hotspot import steady_fire
from machines import BASE_PORT, Machines, machine_name


def test_an_etcd_that_has_never_been_tested_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    program = tmp_path / "etcd"
    program.write_text("#!/bin/sh\necho 'etcd Version: 3.6.4'\n")
    program.chmod(0o755)
    monkeypatch.setenv("TICKGRID_ETCD", str(program))
    result = tickgrid("up", TINY, "--dir", tmp_path / "run")
    assert result.returncode != 0 and "only for etcd 3.4 and 3.5;" in result.stderr


def test_a_node_names_the_setting_that_an_external_etcd_lacks(
    machines: Callable[..., Machines], tmp_path: Path
) -> None:
    client, peer = (f"{machine_name(20)}:{BASE_PORT + offset}" for offset in (0, 1))
    words = [f"--{kind}-client-urls=http://{client}" for kind in ("listen", "advertise")]
    words += [f"--listen-peer-urls=http://{peer}", f"--data-dir={tmp_path}/etcd"]
    with subprocess.Popen(["etcd", *words], stderr=subprocess.DEVNULL) as etcd:
        try:
            cluster = machines(TINY, 3, external_etcd=client, coordinators=machine_name(1), insecure=True)
            cluster.start(1)
            eventually("its advice", lambda: f"etcd at {client} is slow to elect a leader" in cluster.said(1))
        finally:
            etcd.kill()


def test_an_etcd_without_its_json_gateway_is_named(machines, tmp_path):
    client, peer = (f"{machine_name(20)}:{BASE_PORT + offset}" for offset in (0, 1))
    settings = [f"{kind}-client-urls: http://{client}" for kind in ("listen", "advertise")]
    settings += [f"listen-peer-urls: http://{peer}", f"data-dir: {tmp_path}/etcd", "enable-grpc-gateway: false"]
    (tmp_path / "etcd.yml").write_text("\n".join(settings))
    with subprocess.Popen(["etcd", f"--config-file={tmp_path}/etcd.yml"], stderr=subprocess.DEVNULL) as etcd:
        try:
            cluster = machines(TINY, 3, external_etcd=client, coordinators=machine_name(0), insecure=True)
            cluster.start(0)
            cluster.await_status("its advice", lambda now: "enable-grpc-gateway: true" in now["reason"])
        finally:
            etcd.kill()


LAST_THREE = ["--machines", "m[1-6]", "--lasting", "m[4-6]", "--insecure"]


@pytest.mark.parametrize("zones", [[], ["--zone", "a=m[1,2,4]", "--zone", "b=m[3,5,6]"]])
def test_the_central_roles_go_to_lasting_machines(tmp_path: Path, zones: list[str]) -> None:
    assert tickgrid("init", TINY, "--dir", tmp_path / "run", *LAST_THREE, *zones).returncode == 0
    roles = tomllib.loads((tmp_path / "run/cluster.toml").read_text())["machines"]
    assert {*roles["etcd"], *roles["coordinators"], *roles["gateways"]} == {"m4", "m5", "m6"}


@pytest.mark.parametrize("option, names", [("--etcd", "m[3-5]"), ("--coordinators", "m[1-2]"), ("--gateways", "m1")])
def test_a_central_role_that_could_vanish_is_refused(tmp_path: Path, option: str, names: str) -> None:
    result = tickgrid("init", TINY, "--dir", tmp_path / "run", *LAST_THREE, option, names)
    assert result.returncode != 0 and option in result.stderr and "may vanish" in result.stderr
    assert not (tmp_path / "run/cluster.toml").exists()


def test_a_node_names_the_edit_that_would_strand_its_member(machines: Callable[..., Machines], tmp_path: Path) -> None:
    cluster = machines(steady_fire(ticks=1_000_000, radius=20).write(tmp_path), 3, tick_ms=20, checkpoint_every=0.2)
    cluster.start(0, 1, 2)
    saved = cluster.await_tick(0, "saved_tick")["saved_tick"]
    eventually("it to have served", lambda: any((cluster.data(0) / "etcd").rglob("peer-url")))
    cluster.crash()
    file = cluster.cluster / "cluster.toml"
    text = file.read_text()
    for setting, old, new in [("base_port", BASE_PORT, BASE_PORT + 50), ("insecure", "false", "true")]:
        file.write_text(text.replace(f"{setting} = {old}", f"{setting} = {new}"))
        cluster.start(0)
        assert cluster.nodes[0].wait(TIMEOUT_S) != 0
        assert f"`{setting}` cannot change once etcd has data; set it back to {old}" in cluster.said(0)
    file.write_text(text)
    cluster.start(0, 1, 2)
    cluster.await_tick(saved + 20, "saved_tick")
