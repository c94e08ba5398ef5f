"""A minority of full disks halts a large cluster."""

from showing import assert_story_holds, known

STORY = """
start scenarios/one-fire.toml workers=1 stores=20
run until Tick tick=10
save
run until Done

{fills}
input {{"spot":{{"rounds":1,"keys":[[0,9000,9000,5,0]]}}}}
run for 30s

run for 2s
expect Tick
"""


def assert_ticks_go_on(folder, full_disks):
    assert_story_holds(folder, STORY.format(fills="\n".join(f"fill-disk store{n}" for n in range(full_disks))))


@known("expect Tick", "K153: retiring them takes twelve of the twenty", strict=True)
def test_nine_full_disks_of_twenty_stop_nothing(tmp_path):
    assert_ticks_go_on(tmp_path, 9)


def test_eight_full_disks_of_twenty_stop_nothing(tmp_path):
    """The control."""
    assert_ticks_go_on(tmp_path, 8)
