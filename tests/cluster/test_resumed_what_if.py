"""A what-if that shares the folder of its snapshot is resumed only by the command that began it."""

from cluster import TIMEOUT_S
from fires import CALM, write_scenario

COLUMNS = "hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n"


def test_other_weather_is_refused(up, tmp_path):
    fire = dict(tick_s=30, weather=CALM, ignitions=[dict(x=50, y=50, radius_m=60)])
    scenario = write_scenario(tmp_path, 1000, landscape=dict(generate="valleys", side_m=3000), **fire)
    shared, weather = tmp_path / "shared", tmp_path / "new.csv"
    up(scenario, 1, name="real", tick_ms=0, ticks=5, snapshots=shared).finish()

    def what_if(from_deg, ticks):
        weather.write_text(COLUMNS + "".join(f"{hour},9,{from_deg},6,7,8,60,90\n" for hour in (0, 100)))
        return up(scenario, 1, tick_ms=0, ticks=ticks, from_=shared / "latest", snapshots=shared, weather=weather)

    what_if(90, 10).finish()
    what_if(90, 15).finish()
    other = what_if(270, 20)
    assert other.up.wait(TIMEOUT_S) == 2 and "did not begin with" in other.complaints()
