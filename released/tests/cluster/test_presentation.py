"""A model whose fields have unusual names, or whose painting or description is at fault."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
import tickgrid as client
from cluster import TICKGRID, TIMEOUT_S, Cluster
from tickgrid.history import table_of

PAINTER = str(Path(TICKGRID).with_name("painter_model"))


def scenario(folder: Path, fault: str, ticks: int = 2) -> Path:
    (folder / "painter.toml").write_text(
        f'model = "painter"\nseed = 1\nticks = {ticks}\n[painter]\nfault = "{fault}"\n'
    )
    return folder / "painter.toml"


def test_a_field_that_cannot_be_painted_fails_only_its_query(up: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = up(scenario(tmp_path, "paint", 1_000_000), 1, program=PAINTER, tick_ms=20)
    cluster.await_tick(0)
    with pytest.raises(client.Refused, match="out of paint"):
        client.Run(cluster.gateway.url, patience_s=TIMEOUT_S).window()
    cluster.await_tick(cluster.await_state("running")["tick"] + 5)


@pytest.mark.parametrize(("fault", "words"), [("layer", '"shadow"'), ("outline", "no stops"), ("backdrop", "10 x 10")])
def test_a_faulty_description_is_refused_by_name(tmp_path: Path, fault: str, words: str) -> None:
    for command in ["check"], ["export", "--out", str(tmp_path / "out"), "--scenario"]:
        done = subprocess.run(
            [PAINTER, *command, scenario(tmp_path, fault)], capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert done.returncode > 0 and "describe()" in done.stderr and words in done.stderr


def test_a_window_has_a_field_by_its_own_name(up: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = up(scenario(tmp_path, "none"), 1, program=PAINTER, stay=True)
    assert client.Run(cluster.gateway.url, patience_s=TIMEOUT_S).window(min_tick=1)["höhe d'été 高"][0, 0] == 7


def test_a_place_has_a_history_in_a_model_without_time() -> None:
    history = dict(tick=1, name="mill", x=0, y=0, arrival_s=None, depth=[3, 4])
    table = table_of(history, dict(tick_s=None, fields=[dict(name="depth", type="uint8", unit="m")]))
    assert table.depth.values.tolist() == [3, 4] and list(table.coords) == ["tick"]
