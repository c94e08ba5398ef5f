"""`verify` reads the small files on which a restart depends."""

import json
import shutil

from cluster import TINY, eventually, tickgrid
from hotspot import steady_fire
from snapshots import ENDLESS, new_fire, write_inputs
from test_earlier_run import call, lengthen_etcds_log, run_until_saved
from test_etcd_members import encode
from test_lost_owner import lose_every_name


def assert_named(path, *where):
    result = tickgrid("verify", *where)
    assert result.returncode == 1 and str(path) in result.stdout, result.stdout + result.stderr


def assert_rot_is_named(path, *where):
    with open(path, "r+b", buffering=0) as file:
        sound = file.read(21)
        file.seek(0)
        file.write(sound[:-1] + bytes([sound[-1] ^ 1]))
        assert_named(path, *where)
        file.seek(0)
        file.write(sound)


def test_each_file_that_a_node_starts_from_is_checked(machines, tmp_path):
    cluster = machines(steady_fire(ENDLESS, radius=20).write(tmp_path), 3, tick_ms=50, insecure=True)
    run_until_saved(cluster)
    data = cluster.data(0)
    where = "--cluster", cluster.cluster, "--data", data
    for _ in range(2):  # Its log names the first snapshot before the second is written.
        lengthen_etcds_log()
    eventually("etcd's snapshots", lambda: len(list(data.glob("etcd/member/snap/*.snap"))) > 1)
    claim = json.dumps({"key": encode("/tickgrid-machines/cluster/3/head"), "value": encode("rotten beyond reading")})
    eventually("a damaged claim", lambda: call(0, "kv/put", claim))
    eventually("it to be named", lambda: "that a machine has claimed" in tickgrid("verify", *where).stdout)
    cluster.crash()

    assert tickgrid("verify", *where).stdout.endswith("UNKNOWN\n")
    member = data / "etcd/member"
    for path in data / "owner", data / "store/owner-copy", data / "etcd/owner", member / "run":
        assert_rot_is_named(path, *where)
    assert_rot_is_named(min(member.glob("wal/*.wal")), *where)
    (member / "term-starts").write_text("rot")
    assert_named(member / "term-starts", *where)
    for path in member.glob("snap/*.snap"):
        path.write_bytes(path.read_bytes()[:-1] + b"\xff")
    assert_named(f"damaged: {member}/snap/0", *where)
    for path in member.glob("snap/*.snap"):
        path.unlink()
    assert_named(f"missing: {member}/snap/0", *where)
    lose_every_name(data / "store")
    assert_named(f"{data}/store: holds data", *where)
    shutil.copy(cluster.data(1) / "store/owner", data / "store")
    assert_named(f"{data}/store: belongs to store 1", *where)


def test_so_are_those_of_up(up, tmp_path):
    inputs = write_inputs(tmp_path / "inputs.jsonl", [{"tick": 1, "input": new_fire(0)}])
    cluster = up(TINY, 1, tick_ms=0, ticks=5, inputs=inputs)
    cluster.finish()
    assert_rot_is_named(cluster.run_dir / "stores/0/owner", "--dir", cluster.run_dir)
    (cluster.run_dir / "begun").unlink(missing_ok=True)
    assert_rot_is_named(cluster.run_dir / "beginning-copy/plan", "--dir", cluster.run_dir)
