"""The packages, a model built against them, and the files for systemd, Prometheus and Grafana."""

import json
import re
import shutil
import subprocess
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest
from cluster import TIMEOUT_S, TINY, assert_undisturbed, eventually
from harness import golden
from harness.gateway import UNREACHABLE, Gateway
from harness.local import ROOT, TICKGRID, private_address
from hotspot import steady_fire

DEPLOY = ROOT / "deploy"
BUILD = Path(TICKGRID).parents[1]


def run(*words, exit_status=0, **how):
    result = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=3 * TIMEOUT_S, **how)
    assert result.returncode == exit_status, result.stdout + result.stderr
    return result


def run_a_cluster(program, scenario, folder, **how):
    words = ["--workers=3", "--dir", folder, "--listen=127.0.0.1:0", "--tick-ms=0", "--ticks=60", "--json"]
    return golden.parse_lines(run(program, "up", scenario, *words, **how).stdout)


@pytest.fixture
def scratch(tmp_path):
    yield tmp_path
    shutil.rmtree(tmp_path)


def pack(generator, folder, component="program"):
    out = folder / f"{component}-package"
    only = f"CPACK_COMPONENTS_ALL={component}"
    run("cpack", "--config", BUILD / "CPackConfig.cmake", "-G", generator, "-B", out, "-D", only)
    (package,) = out.glob("tickgrid*")
    return package


def unpack(folder, component="program"):
    run("tar", "xf", pack("TGZ", folder, component), cwd=folder)
    (prefix,) = folder.glob("tickgrid-*")
    return prefix


def test_the_tarball_needs_nothing_installed_and_builds_an_outside_model(scratch, reference):
    prefix = unpack(scratch)
    assert not list(prefix.rglob("*.a"))
    for program in ("bin/tickgrid", "libexec/tickgrid/etcd"):
        needed = re.findall(r"NEEDED\s+(\S+)", run("objdump", "-p", prefix / program).stdout)
        assert set(needed) <= {"libc.so.6", "libm.so.6", "ld-linux-x86-64.so.2"}
    records = run_a_cluster(prefix / "bin/tickgrid", TINY, scratch / "bare", env={"PATH": "/nowhere"})
    assert_undisturbed(records, reference(TINY)[:60])

    assert unpack(scratch, "dev") == prefix
    example, build = prefix / "share/tickgrid/examples/blight", scratch / "blight"
    run("cmake", "-S", example, "-B", build, "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}", "-DCMAKE_BUILD_TYPE=Release")
    run("cmake", "--build", build)
    blight, scenario = build / "blight", example / "blight.toml"
    assert "passes" in run(blight, "check", scenario, "--ticks=60").stdout
    expected = golden.parse_lines(run(blight, "reference", scenario, "--ticks=60").stdout)
    assert expected[-1]["totals"]["spores"] > 0
    assert_undisturbed(run_a_cluster(blight, scenario, scratch / "outside", env={"PATH": "/nowhere"}), expected)

    source = example / "blight.cpp"
    source.write_text(source.read_text().replace("return std::max(wind_.x, wind_.y);", "return 1;"))
    run("cmake", "--build", build)
    for command in (
        ["check"],
        ["up", "--workers=2", "--dir", scratch / "alarm", "--listen=127.0.0.1:0", "--tick-ms=0"],
    ):
        result = run(blight, *command, scenario, exit_status=1)
        assert "beyond the model's reach of 1" in result.stdout + result.stderr


def test_the_tarball_has_documents_whose_links_work_and_the_licence_notices_of_what_it_contains(scratch):
    documents = unpack(scratch) / "share/doc/tickgrid"
    pages = [documents / "README.md", *documents.glob("docs/**/*.md")]
    links = [page.parent / link for page in pages for link in re.findall(r"\]\(([^):#]+)[)#]", page.read_text())]
    assert len(links) > 100 and [link for link in links if not link.exists()] == []

    notices = documents / "licences"
    names = {notice.name for notice in notices.iterdir()}
    assert names >= {"etcd-server", "libssl-dev", "libboost1.81-dev", "libstdc++-12-dev", "npm-inter"}
    assert "Apache License" in (notices / "common-licenses/Apache-2.0").read_text()

    built_using = run("dpkg-query", "--show", "--showformat=${Built-Using}", "etcd-server").stdout
    noticed = re.findall(r"^======== (\S+) ========$", (notices / "etcd-server-libraries").read_text(), re.MULTILINE)
    assert "golang-google-grpc" in noticed
    assert set(re.findall(r"(\S+) \(", built_using)) <= set(noticed), "run tools/etcd_notices.py again"

    inputs = json.loads((BUILD / "web/bundle.json").read_text())["outputs"]["map.js"]["inputs"]
    used = " ".join(path for path, part in inputs.items() if part["bytesInOutput"])
    bundled = {f"npm-{name}" for name in re.findall(r"node_modules/(?:@[^/]+/)?([^/]+)", used)}
    assert "npm-ol" in bundled and bundled <= names


def test_the_examples_that_the_packages_manual_links_to_have_their_files(scratch):
    package = unpack(scratch)
    examples = package / "share/doc/tickgrid/examples"
    run(package / "bin/tickgrid", "reference", examples / "wildfire.toml", "--ticks=1")
    assert (examples / "santa-ana-ignitions.geojson").exists()


def test_the_debian_package_and_its_units(scratch):
    package, root = pack("DEB", scratch), scratch / "root"
    assert run("dpkg-deb", "--field", package, "Depends").stdout.startswith("libc6")
    run("dpkg-deb", "--extract", package, root)
    units = sorted((root / "usr/lib/systemd/system").iterdir())
    assert len(units) == 3
    for unit in units:
        unit.write_text(unit.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
    assert "tickgrid-" not in run("systemd-analyze", "verify", *units).stderr


def test_alert_rules():
    run("promtool", "check", "rules", "--lint=all", DEPLOY / "prometheus/alerts.yml")
    run("promtool", "test", "rules", DEPLOY / "prometheus/alerts_test.yml")


def test_prometheus_scrapes_every_role_and_has_all_that_dashboard_and_alerts_ask_for(scratch, machines):
    cluster = machines(steady_fire(ticks=1_000_000).write(scratch), 3, tick_ms=20, open_metrics=True, gateways=None)
    cluster.start(0, 1, 2)
    cluster.await_tick(0, "saved_tick")
    shutil.copy(DEPLOY / "prometheus/alerts.yml", scratch)
    config = (DEPLOY / "prometheus/prometheus.yml").read_text()
    (scratch / "prometheus.yml").write_text(config.replace("5s", "1s").replace("/etc/tickgrid", str(cluster.cluster)))
    run("promtool", "check", "config", scratch / "prometheus.yml")

    address = private_address()
    prometheus = Gateway(f"http://{address}", timeout_s=TIMEOUT_S)

    def query(expression):
        with suppress(*UNREACHABLE):
            return prometheus.get("/api/v1/query", query=expression).json()["data"]["result"]

    panels = json.loads((DEPLOY / "grafana/tickgrid.json").read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel["targets"]]
    name = tomllib.loads((cluster.cluster / "cluster.toml").read_text())["name"]
    words = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *words], cwd=scratch, stderr=subprocess.DEVNULL) as server:
        try:
            eventually("2 coordinators and 3 of each other role", lambda: len(query("up == 1") or []) == 14)
            for expression in expressions:
                eventually(
                    expression, lambda: query(expression.replace("$__rate_interval", "1m").replace("$cluster", name))
                )
            for metric in set(re.findall(r"tickgrid_\w+", (scratch / "alerts.yml").read_text())):
                eventually(metric, lambda: query(metric))
            eventually("one leader", lambda: query("sum(tickgrid_coordinator_leads) == 1"))
            eventually("its runway", lambda: query("tickgrid_leader_sealed_ticks > 0"))
            eventually("room", lambda: query("count(tickgrid_worker_tile_bytes < tickgrid_worker_room_bytes) == 3"))
            assert not query('ALERTS{alertstate="firing"}')
        finally:
            server.kill()
