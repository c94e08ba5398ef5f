"""A leader does not send a worker a large input that is on its way to it twice already.

These are transcripts whose input is too long for a file of their own.
"""

import subprocess
from pathlib import Path

from harness.local import ROOT, TICKGRID

LARGE_INPUT = '{"spot": {"rounds": 1, "keys": [[0, 2000, 2000, 10, 0]]}' + " " * 40_000 + "}"

AFTER_A_RESTART = f"""
start scenarios/one-fire.toml workers=2
run until Tick tick=10
hold -> worker0 ScheduleUpdate
input {LARGE_INPUT}
run until coordinator0 -> worker0 ScheduleUpdate Input
restart worker1
run until coordinator0 -> worker0 ScheduleUpdate image

run for 2s
expect no coordinator0 -> worker0 ScheduleUpdate Input
"""

TO_A_JOINERS_SUCCESSOR = f"""
start scenarios/one-fire.toml workers=1 balance=on
input {LARGE_INPUT}
run until Done
hold coordinator0 -> etcd Cutover
add-worker
run until coordinator0 -> etcd Cutover
hold -> worker1 ScheduleUpdate
restart worker1
run until coordinator0 -> worker1 ScheduleUpdate image
run for 20ms

release coordinator0 -> etcd Cutover
run for 2s
expect etcd commits Cutover
expect no coordinator0 -> worker1 ScheduleUpdate image
"""


def assert_story_holds(folder, story):
    (folder / "story.txt").write_text(story.replace("scenarios/", f"{ROOT}/tests/transcripts/scenarios/"))
    result = subprocess.run(
        [Path(TICKGRID).with_name("transcripts"), folder / "story.txt"], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout[-300:]


def test_an_input_that_an_image_has_repeated_is_not_sent_again(tmp_path):
    assert_story_holds(tmp_path, AFTER_A_RESTART)


def test_a_process_at_a_dead_joiners_address_is_sent_no_other_image(tmp_path):
    assert_story_holds(tmp_path, TO_A_JOINERS_SUCCESSOR)
