"""Mistakes get one clear message, never a crash or half a cluster."""

import json
import re
import socket

import pytest

from cluster import TINY, assert_undisturbed, tickgrid
from harness import golden
from harness.local import private_address
from hotspot import steady_fire

pytestmark = pytest.mark.sanitized

# What to replace in tiny.toml, and a word that the message must have.
BAD_SCENARIOS = [
    ('"hotspot"', '"hotpot"', "model"),
    ('model = "hotspot"', "", "model"),
    ("seed = 7", "seed = -1", "seed"),
    ("seed = 7", "seed = 4294967296", "seed"),
    ("seed = 7", 'seed = "7"', "seed"),
    ("seed = 7", "seed = = 7", "4"),
    ("ticks = 200", "ticks = 0", "ticks"),
    ("ticks = 200", "ticks = 200\ntikcs = 3", "tikcs"),
    ("ember_rate = 6000", "ember_rate = 65537", "ember_rate"),
    ("ember_reach = 90", "ember_reach = 32768", "ember_reach"),
    ("rounds = 5", "rounds = 0", "rounds"),
    ("rounds = 5", "rounds = 4097", "rounds"),
    ("[160, 70300", "[90, 70300", "keys"),
    ("[90, 70000, 2000000000, 1, 0]", "[90, 70000, 2000000000, 1]", "keys"),
    ("[90, 70000, 2000000000, 1, 0]", "[90, 70000, 2000000000, -1, 0]", "keys"),
    ("[90, 70000,", "[90, 50,", "keys"),
    ("2000000000, 30, 0", "2147483600, 30, 0", "keys"),
]
BAD_PATTERNS = {
    "missing": None,
    "another rule": b"x = 3, y = 1, rule = B36/S23\n3o!",
    "not RLE": b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR",
    "a run beyond the map": b"x = 3, y = 1\n99999999999999999999o!",
}
BAD_OPTIONS = [
    ("--workers", "0"),
    ("--workers", "many"),
    ("--tick-ms", "-1"),
    ("--ticks", "0"),
    ("--cutover", "teleport"),
    ("--balance", "maybe"),
    ("--repartition-every", "-3"),
    ("--checkpoint-every", "nan"),
    ("--worker-memory", "lots"),
    ("--worker-memory", "1MiB"),
    ("--listen", "127.0.0.1"),
    ("--listen", "127.0.0.1:70000"),
    ("--no-such-option", "1"),
]
WINDOW = "/v1/cells?x=0&y=0&width=8&height=8"
BAD_REQUESTS = [
    ("GET", "/v1/nothing", None),
    ("DELETE", "/v1/status", None),
    ("GET", "/v1/cells", None),
    ("GET", "/v1/cells?x=-1&y=0&width=8&height=8", None),
    ("GET", "/v1/cells?x=0&y=0&width=0&height=8", None),
    ("GET", "/v1/cells?x=0&y=0&width=1e3&height=8", None),
    ("GET", "/v1/cells?x=99999999999999999999&y=0&width=8&height=8", None),
    ("GET", WINDOW + "&step=0", None),
    ("GET", WINDOW + "&format=xml", None),
    ("GET", WINDOW + "&min_tick=soon", None),
    ("GET", "/v1/ticks?from=-5", None),
    ("GET", "/v1/table?epoch=first", None),
    ("GET", "/v1/table?epoch=4000000", None),
    ("POST", "/v1/workers/999/drain", None),
    ("POST", "/v1/inputs", "{"),
    ("POST", "/v1/inputs", "[" * 10_000),
    ("POST", "/v1/inputs", '{"rain": true}'),
    ("POST", "/v1/inputs", '{"spot": {"rounds": 0, "keys": [[0, 5000, 5000, 9, 0]]}}'),
    ("POST", "/v1/inputs", '{"spot": {"rounds": 1, "keys": [[0, 5, 5, 9, 0]]}}'),
    ("POST", "/v1/inputs", '{"spot": {"rounds": 1, "keys": [[0, 1000000000, 1000000000, 900000000, 0]]}}'),
]


def assert_refused(result, *words):
    assert result.returncode == 2, result.stderr
    assert result.stdout == ""
    for word in words:
        assert word in result.stderr


def assert_not_started(cluster, *words):
    assert cluster.up.wait(cluster.gateway.timeout_s) in (1, 2)
    assert not cluster.survivors()
    for word in words:
        assert word in cluster.complaints()


@pytest.mark.parametrize("good, bad, word", BAD_SCENARIOS)
def test_bad_scenario(tmp_path, good, bad, word):
    scenario = tmp_path / "mistaken.toml"
    scenario.write_text(TINY.read_text().replace(good, bad))
    assert_refused(tickgrid("reference", scenario.name, cwd=tmp_path), scenario.name, word)
    assert_refused(tickgrid("up", scenario.name, "--workers", 2, "--dir", "run", cwd=tmp_path), scenario.name, word)
    assert not (tmp_path / "run").exists()


def test_missing_scenario(tmp_path):
    assert_refused(tickgrid("reference", tmp_path / "absent.toml"), "absent.toml")
    assert_refused(tickgrid("reference", tmp_path), tmp_path.name)


@pytest.mark.parametrize("name", BAD_PATTERNS)
def test_bad_pattern(tmp_path, name):
    if BAD_PATTERNS[name]:
        (tmp_path / "odd.rle").write_bytes(BAD_PATTERNS[name])
    (tmp_path / "life.toml").write_text('model = "life"\nseed = 0\nticks = 5\n[life]\npattern = "odd.rle"\n')
    assert_refused(tickgrid("reference", tmp_path / "life.toml"), "life.toml", "pattern")


@pytest.mark.parametrize("contents", [None, "{", '{"tick": 3}'])
def test_bad_input_log(tmp_path, contents):
    if contents:
        (tmp_path / "inputs.jsonl").write_text(contents)
    assert_refused(tickgrid("reference", TINY, "--inputs", tmp_path / "inputs.jsonl"), "inputs.jsonl")


@pytest.mark.parametrize("option, value", BAD_OPTIONS)
def test_bad_option(tmp_path, option, value):
    options = {"--workers": 2, "--dir": tmp_path / "run", option: value}
    assert_refused(tickgrid("up", TINY, *(word for pair in options.items() for word in pair)), option)
    assert not (tmp_path / "run").exists()


def test_port_in_use(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = "%s:%d" % taken.getsockname()
        result = tickgrid("up", TINY, "--workers", 2, "--dir", tmp_path / "run", "--listen", address)
    assert_refused(result, address)


@pytest.mark.parametrize("folder", ["/proc/tickgrid", "/dev/null"])
def test_unwritable_folder(folder):
    assert_refused(tickgrid("up", TINY, "--workers", 2, "--dir", folder, "--listen", private_address()), folder)


def test_folder_of_another_scenario(up, tmp_path):
    first = up(TINY, 1, tick_ms=0, ticks=3)
    first.finish()
    assert_not_started(up(steady_fire(ticks=3).write(tmp_path), 1), str(first.run_dir), "scenario")


def test_folder_of_another_storage_format(tmp_path):
    store = tmp_path / "stores" / "1"
    store.mkdir(parents=True)
    witness_of_format_1 = "54472d5749544e5301000000000000000a0000000000000015a6e9147f3726b84ee0baba3af4ccd5"
    (store / "witness").write_bytes(bytes.fromhex(witness_of_format_1))
    assert_refused(tickgrid("up", TINY, "--workers", 2, "--dir", tmp_path, "--listen", private_address()), "format 1")


def test_folder_in_use(up, reference):
    cluster = up(TINY, 1, tick_ms=0, stay=True)
    cluster.await_tick(0)
    second = tickgrid("up", TINY, "--workers", 1, "--dir", cluster.run_dir, "--listen", private_address())
    assert_refused(second, str(cluster.run_dir))
    assert_undisturbed(cluster.stream(199), reference(TINY))


def test_scaling_a_run_that_is_not_there(tmp_path):
    assert_refused(tickgrid("scale", "--dir", tmp_path, "--workers", 3), str(tmp_path))


def test_bad_requests_change_nothing(up, tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=20)
    cluster.await_tick(0)
    for method, target, body in BAD_REQUESTS:
        reply = cluster.gateway.request(method, target, body, {"Content-Type": "application/json"})
        assert 400 <= reply.status < 500, (method, target, body, reply.body)
        assert reply.headers["Content-Type"] == "application/problem+json"
        assert json.loads(reply.body)["detail"]
    records = cluster.stream(cluster.gateway.status()["tick"] + 60)
    assert_undisturbed(records, golden.reference(scenario, "--ticks", len(records)))


def test_a_run_cannot_be_resumed_to_end_before_its_saved_tick(up, reference):
    up(TINY, 2, tick_ms=0, ticks=40).finish()
    refused = up(TINY, 2, tick_ms=0, ticks=39)
    assert refused.up.wait(refused.gateway.timeout_s) == 2
    assert "published tick 39 already, so it cannot end sooner; start it with --ticks 40 or" in refused.complaints()
    assert not refused.survivors()
    assert_undisturbed(up(TINY, 2, tick_ms=0, ticks=50).finish(), reference(TINY)[40:50])


def test_nor_can_it_end_before_a_tick_that_was_published_but_not_saved(up, tmp_path):
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=10, checkpoint_every=0)
    cluster.await_tick(200)
    cluster.crash()
    refused = up(scenario, 2, tick_ms=0, ticks=20)
    assert refused.up.wait(refused.gateway.timeout_s) == 2
    assert "may have published tick" in refused.complaints()


def test_the_earliest_end_that_is_allowed_after_a_crash_answers_queries(up, tmp_path):
    """A crashed run has sealed ticks beyond its last record, and a client may have seen those too."""
    scenario = steady_fire(ticks=1_000_000, radius=30).write(tmp_path)
    cluster = up(scenario, 2, tick_ms=10, checkpoint_every=0)
    cluster.await_tick(200)
    cluster.crash()

    def least_ticks_advised(ticks):
        refused = up(scenario, 2, tick_ms=0, ticks=ticks)
        assert refused.up.wait(refused.gateway.timeout_s) == 2
        return int(re.findall(r"--ticks (\d+) or more", refused.complaints())[-1])

    least = least_ticks_advised(20)
    assert least_ticks_advised(least - 1) == least
    resumed = up(scenario, 2, tick_ms=0, ticks=least, stay=True)
    resumed.await_state("finished")
    assert resumed.gateway.get("/v1/cells", x=0, y=0, width=1, height=1).json()["tick"] == least - 1


def test_nodes_halt_if_the_cluster_file_ends_the_run_before_its_saved_tick(machines):
    cluster = machines(TINY, 3, tick_ms=0, ticks=40)
    cluster.start(0, 1, 2)
    cluster.await_exit()
    file = cluster.cluster / "cluster.toml"
    file.write_text(file.read_text().replace("ticks = 40", "ticks = 20"))
    cluster.start(0, 1, 2, stay=True)
    status = cluster.await_status(
        "the saved tick", lambda now: now["leader"] is not None and (now["saved_tick"], now["last_tick"]) == (39, 19)
    )
    assert status["state"] == "halted" and "--ticks 40 or more" in status["reason"]


def test_only_a_node_is_limited_to_990_workers(tmp_path):
    """The options are checked first, so a complaint about the missing file shows that they were accepted."""
    missing = tmp_path / "missing"
    assert_refused(tickgrid("up", missing, "--dir", tmp_path, "--workers", 1000), str(missing))
    assert_refused(tickgrid("scale", "--dir", missing, "--workers", 1000), str(missing))
    assert_refused(tickgrid("node", missing, "--workers", 1000), "from 0 to 990")
