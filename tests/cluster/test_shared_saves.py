"""A wildfire's chunks are compressed, and its replicas pack the same ones. See journal/fewer-saved-bytes.md."""

from collections import Counter

from harness import golden
from harness.local import ROOT
from machines import Machines
from test_removal import chunks_of

FIRE = ROOT / "examples/wildfire.toml"
COMPRESSED = b"\xfe" + b"\xff" * 7
HEADER_BYTES = 48


def test_both_replicas_write_the_same_compressed_chunks_and_the_run_resumes_from_them(tmp_path):
    options = {"replicas": 2, "threads": 2, "checkpoint_every": 0, "tick_ms": 50, "use_all_workers": True}
    cluster = Machines(FIRE, 4, tmp_path, **options)
    try:
        cluster.start(*range(4))
        cluster.await_tick(40)
        cluster.await_status("two pairs", lambda now: not now["unprotected_shards"] and now["store_count"] == 4)
        saved = cluster.gateway.post("/v1/save").json()["tick"]
        copies = Counter(name for number in range(4) for name in chunks_of(cluster, number) if "checkpoint" in name)
        newest = max(int(name.split("-")[1]) for name in copies)
        fewest = min(count for name, count in copies.items() if name.startswith(f"checkpoint-{newest}-"))
        assert fewest >= 3, "a file's name has its hash, so a replica's differing chunk is alone"
        for path in tmp_path.glob(f"data-*/store/checkpoint-{newest}-*.chunk"):
            assert path.read_bytes()[HEADER_BYTES:].startswith(COMPRESSED), path

        cluster.crash()
        cluster.start(*range(4))
        tick = cluster.await_tick(saved + 5)["tick"]
        record = cluster.stream(tick, tick)[0]
    finally:
        cluster.crash()
        cluster.forget_disks()
    assert record["generation"] > 1
    assert record["digest"] == golden.reference(FIRE, "--ticks", tick + 1)[-1]["digest"]
