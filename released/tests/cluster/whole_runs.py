"""Any two stores and any two members of etcd are enough for a run, so a short one can finish without the third."""

from cluster import eventually, tickgrid
from test_etcd_votes import await_seated


def await_every_copy(*where):
    """Until every member of etcd answers with the log, and every store has witnessed it and has its chunks."""

    def is_whole():
        report = tickgrid("verify", *where).stdout
        assert "NOT SOUND" not in report
        return report.endswith("\nsound\n") and "missing" not in report

    eventually("every copy", is_whole)


def finish_whole(cluster):
    """Ends an `up` that stays, once all its folders have the finished run. Returns the run's folder."""
    cluster.await_status("the end", lambda now: now["state"] == "finished" and now["store_count"] == 3)
    await_seated(cluster.run_dir / f"etcd/{id}" for id in range(3))
    await_every_copy("--dir", cluster.run_dir)
    cluster.stop()
    assert cluster.up.returncode == 0, cluster.complaints()
    return cluster.run_dir
