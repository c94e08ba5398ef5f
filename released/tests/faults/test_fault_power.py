"""Power cuts on a real disk, which drop what was written and not synced."""

from pathlib import Path

from faultlab.machine import Machine, crash_together
from faultlab.trial import is_outside_the_protocol, under_load
from faultlab.volume import volume

AS_INIT_PLACES_THEM = [("etcd", "coordinator", "gateway", "store", "worker")] * 3


@is_outside_the_protocol
def test_all_machines_lose_power_just_after_a_save(tmp_path: Path) -> None:
    with volume() as disks:
        for number, roles in enumerate(AS_INIT_PLACES_THEM):
            disk = disks.folder / Machine.name_for(number, roles)
            disk.mkdir()
            (tmp_path / disk.name).symlink_to(disk)
        with under_load(tmp_path, layout=AS_INIT_PLACES_THEM, clients=("saves",)) as trial:
            for cut in range(3):
                with trial.fault("all machines lose power", may_roll_back=True):
                    saved = trial.command("save")
                    crash_together(trial.machines)
                    unsynced = disks.folder / f"unsynced-{cut}"
                    unsynced.write_text("lost")
                    disks.lose_power()
                    assert not unsynced.exists() or unsynced.read_text() != "lost"
                    for machine in trial.machines:
                        machine.power_off()
                        machine.start()
                    assert trial.wait_for("it runs", lambda status: status["state"] == "running")["saved_tick"] >= saved
                trial.wait_for_etcd()
