"""`verify` reads the small files on which a restart depends."""

import json
import shutil

from cluster import TINY, eventually, tickgrid
from hotspot import steady_fire
from snapshots import ENDLESS, new_fire, write_inputs
from test_earlier_run import call, lengthen_etcds_log, run_until_saved
from test_etcd_members import encode
from test_lost_owner import lose_every_name


def assert_named(faults, *where):
    result = tickgrid("verify", *where)
    assert result.returncode == 1, result.stdout + result.stderr
    assert [fault for fault in faults if str(fault) not in result.stdout] == [], result.stdout
    return result.stdout


def flip_a_bit(path):
    with open(path, "r+b") as file:
        byte = file.read(21)[-1]
        file.seek(20)
        file.write(bytes([byte ^ 1]))
    return path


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

    member = data / "etcd/member"
    (member / "term-starts").write_text("not a list of terms, nor a hash")
    names = "owner", "store/owner-copy", "etcd/owner", "etcd/member/run", "etcd/member/term-starts"
    faults = [flip_a_bit(data / name) for name in names]
    for path in member.glob("snap/*.snap"):
        flip_a_bit(path)
    other = cluster.data(1)
    for path in other.glob("etcd/member/snap/*.snap"):
        path.unlink()
    lose_every_name(other / "store")
    shutil.copy(cluster.data(2) / "etcd/owner", other / "etcd")
    faults += [f"damaged: {member}/snap/0", f"missing: {other}/etcd/member/snap/0"]
    faults += [f"{other}/store: holds data", f"{other}/etcd: belongs to"]
    said = assert_named(faults, *where, other, cluster.data(2))
    assert f"{cluster.data(2)}/etcd" not in said
    assert_named([flip_a_bit(min(member.glob("wal/*.wal")))], *where)


def test_so_are_those_of_up(up, tmp_path):
    inputs = write_inputs(tmp_path / "inputs.jsonl", [{"tick": 1, "input": new_fire(0)}])
    cluster = up(TINY, 1, tick_ms=0, ticks=5, inputs=inputs)
    cluster.finish()
    (cluster.run_dir / "begun").unlink(missing_ok=True)
    faults = [flip_a_bit(cluster.run_dir / name) for name in ("stores/0/owner", "beginning-copy/plan")]
    assert_named(faults, "--dir", cluster.run_dir)
