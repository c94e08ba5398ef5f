"""`tickgrid up` under kills: of all its processes at once, and of one after another until the run is over."""

import json
import random
import signal
import subprocess
import time

from faultlab import configuration, network
from faultlab.hotspot import Hotspot
from faultlab.machine import LIMIT_S, wait_until
from faultlab.program import HOTSPOT, TICKGRID, json_lines, tickgrid
from faultlab.recorder import Gateway
from faultlab.trial import in_each_mode, recording, skip_without_rights, spares


def up_command(folder, mode, workers):
    chosen = configuration.current
    command = [TICKGRID, "up", HOTSPOT, "--dir", folder / "run", f"--workers={chosen.workers_for_up(workers)}"]
    command += [f"--replicas={chosen.replicas}", f"--cutover={mode}", f"--tick-ms={chosen.tick_ms}"]
    return command + list(chosen.options)


def has_spares(gateway):
    code, _, body = gateway.request("GET", "/v1/status")
    return code == 200 and spares(json.loads(body))


def saved_tick(gateway):
    code, _, body = gateway.request("GET", "/v1/status")
    return (code == 200 and json.loads(body)["saved_tick"]) or 0


@in_each_mode
def test_up_resumes_on_any_number_of_workers(tmp_path, mode):
    def up(workers):
        command = up_command(tmp_path, mode, workers) + [f"--listen={machine.address}:8700", "--insecure"]
        with machine.entered(), open(tmp_path / "up.log", "a") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def kill_everything():
        network.send(machine.pids(), signal.SIGSTOP)
        machine.kill_all()

    skip_without_rights()
    with network.hub():
        machine = network.Namespace(0)
        gateway, mark = Gateway(f"http://{machine.address}:8700"), 0
        try:
            with recording(tmp_path, HOTSPOT, [gateway.url]):
                for workers in (3, 1, 5, 2):
                    kill_everything()
                    supervisor = up(workers)
                    wait_until(f"a tick after {mark + 40} is saved", lambda: saved_tick(gateway) > mark + 40)
                    if configuration.current.has_spares:
                        wait_until("there are spares", lambda: has_spares(gateway))
                    mark = saved_tick(gateway)
            supervisor.terminate()
            supervisor.wait(LIMIT_S)
            assert machine.pids() == [], "it left processes behind"
            tickgrid("verify", "--dir", tmp_path / "run")
        finally:
            kill_everything()


@in_each_mode
def test_up_prints_every_tick_and_ends_though_any_process_is_killed(tmp_path, mode):
    command = up_command(tmp_path, mode, 3) + ["--ticks=400", "--listen=127.0.0.1:0", "--json"]
    listing, printed, chance = tmp_path / "run/processes.json", tmp_path / "ticks.jsonl", random.Random(5)
    with printed.open("w") as output, subprocess.Popen(command, stdout=output) as up:
        try:
            wait_until("a tick is published", printed.read_text)
            for role in chance.sample(["worker", "coordinator", "store", "gateway", "etcd"] * 3, 15):
                pids = [each["pid"] for each in json.loads(listing.read_text()) if each["role"] == role and each["pid"]]
                network.send(chance.sample(pids, min(1, len(pids))), signal.SIGKILL)
                time.sleep(chance.uniform(0.2, 1.2))
            assert up.wait(LIMIT_S) == 0
        finally:
            up.kill()
    model, records = Hotspot(HOTSPOT.read_text(), []), json_lines(printed.read_text())
    totals = [model.step() for _ in range(400)]
    assert list(dict.fromkeys(record["tick"] for record in records)) == list(range(400))
    assert [record for record in records if record["totals"] != totals[record["tick"]]] == []
