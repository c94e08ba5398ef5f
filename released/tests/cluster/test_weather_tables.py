"""What a table of weather says of itself is understood or refused, and none of its rows is dropped in silence."""

import json

import pytest
from cluster import tickgrid
from fires import CALM
from test_weather_files import LITTER, PLAIN, fire, hourly, refusal, station, table

LIVE = dict(mherb_pct=30, mwoody_pct=60)
WIND = "time,wind_m_s,wind_from_deg"
AIR = f"{WIND},temp_c,rh_pct"


def beside(folder, *lines):
    """A station's file, with the moistures that it cannot give."""
    (folder / "pine.csv").write_text("\n".join(lines) + "\n")
    return dict(file="pine.csv") | LIVE | ({} if "rh_pct" in lines[0] else dict(m1_pct=4, m10_pct=5, m100_pct=6))


@pytest.mark.parametrize("mark", ["########", "#", "#WERT!", "#NV", "#SPILL!"])
def test_a_row_whose_time_a_spreadsheet_has_replaced_is_no_remark(tmp_path, mark):
    assert f'line 3 begins with "{mark}"' in refusal(tmp_path, PLAIN.replace("2024-08-01 09:00", mark))


def test_a_live_forecast_loses_no_row_either(tmp_path):
    fire(tmp_path, PLAIN)
    news = {"kind": "forecast", "text": PLAIN.replace("2024-08-01 09:00", "########")}
    (tmp_path / "inputs").write_text(json.dumps({"tick": 0, "input": news}))
    assert '"########"' in tickgrid("reference", tmp_path / "fire.toml", "--inputs", tmp_path / "inputs").stderr


def test_a_row_may_be_remarked_out(tmp_path):
    row = PLAIN.splitlines()[2]
    assert fire(tmp_path, PLAIN.replace(row, f"#{row}")) == fire(tmp_path, PLAIN.replace(row, ""))


@pytest.mark.parametrize("reading", ["Calm,N", "M,M", ","])
def test_a_first_row_with_a_time_is_not_the_units(tmp_path, reading):
    weather = beside(tmp_path, WIND, f"Aug 13 2024 9:30,{reading}", "Aug 13 2024 10:15,9,W")
    assert 'has "Aug 13 2024 9:30", but no number' in refusal(tmp_path, weather)


@pytest.mark.parametrize("point", ["NØ", "SÖ", "ØNØ"])
def test_a_point_of_the_compass_loses_no_letter(tmp_path, point):
    assert f'"{point}", which is no English point' in refusal(tmp_path, PLAIN.replace("270", point))


@pytest.mark.parametrize("heading", ["valid_time", "Valid (UTC)", "forecastTime"])
def test_the_time_of_issue_is_not_taken_for_the_valid_time(tmp_path, heading):
    issued = table(f"time,{heading}", [f"2024-08-01 {hour}:00,2024-08-01 {hour + 6}:00" for hour in (8, 9, 10)])
    assert f'but {heading} is "2024-08-01 14:00"' in refusal(tmp_path, issued)
    assert fire(tmp_path, hourly("2024-08-01 {0}:00,1 Aug 2024 {0}:00", f"time,{heading}")) == fire(tmp_path, PLAIN)


def test_half_of_a_valid_time_is_compared_with_that_half_of_the_time(tmp_path):
    def halves(date, clock):
        return hourly(f"2024-08-01 {{0}}:00,{date},{clock}", "time,valid_date,valid_time")

    assert fire(tmp_path, halves("2024-08-01", "{0}:00")) == fire(tmp_path, PLAIN)
    assert fire(tmp_path, hourly("2024-08-01 {0}:00,1", "time,valid")) == fire(tmp_path, PLAIN)
    assert 'but valid_time is "8:30"' in refusal(tmp_path, halves("2024-08-01", "{0}:30"))


def test_tomorrows_weather_is_not_taken_for_todays(tmp_path):
    issued = hourly("2024-08-01,{0}:00,2024-08-02,{0}:00", "date,time,valid_date,valid_time")
    assert 'but valid_date is "2024-08-02"' in refusal(tmp_path, issued)


def test_windninjas_station_is_read_at_its_own_height(tmp_path):
    def at(height):
        headings = '"Height","Height_Units(meters,feet)","Speed","Speed_Units(mph,kph,mps,kts)","Direction(degrees)"'
        return beside(tmp_path, f"{headings},date_time", f"{height},5,mps,270,2024-08-01T12:00:00Z")

    steady = CALM | dict(wind_m_s=5, wind_from_deg=270)
    assert fire(tmp_path, at("20,feet")) == fire(tmp_path, at("6.1,meters")) == fire(tmp_path, steady)
    assert fire(tmp_path, at("10,meters"), wind_height="10m") == fire(tmp_path, steady, wind_height="10m")
    assert 'set wildfire.wind_height to "10m"' in refusal(tmp_path, at("10,meters"))
    assert 'set wildfire.wind_height to "midflame"' in refusal(tmp_path, at("2,meters"), wind_height="20ft")
    assert 'wind_height to "10m"' in refusal(tmp_path, hourly("2024-08-01 {}:00,10.0", "time,heightAboveGround"))


def test_a_unit_that_contradicts_its_heading_is_refused(tmp_path):
    row = "2024-08-01 12:00,9,270"
    assert 'said to be in "km/h"' in refusal(tmp_path, beside(tmp_path, WIND, ",km/h,deg", row))
    assert 'said to be in "kts"' in refusal(tmp_path, beside(tmp_path, f"{WIND},speed_units", f"{row},kts"))
    assert 'temp_c has the unit "F"' in refusal(tmp_path, beside(tmp_path, AIR, ",m/s,deg,F,%", f"{row},50,20"))
    assert fire(tmp_path, beside(tmp_path, WIND, ",m s-1,deg", row)) == fire(tmp_path, beside(tmp_path, WIND, row))


def test_two_speeds_that_disagree_are_refused(tmp_path):
    assert "has both wind_m_s and wind_mph" in refusal(tmp_path, CALM | dict(wind_mph=25))
    both, row = f"{WIND},wind_mph", "2024-08-01 12:00,9,270"
    assert 'wind_m_s is "9", but wind_mph is "9"' in refusal(tmp_path, beside(tmp_path, both, f"{row},9"))
    assert fire(tmp_path, beside(tmp_path, both, f"{row},20")) == fire(tmp_path, beside(tmp_path, WIND, row))


def test_two_stations_do_not_take_turns(tmp_path):
    assert 'is "Pine Ridge" again, after "Oak"' in refusal(tmp_path, PLAIN.replace("09:00,Pine Ridge", "09:00,Oak"))


@pytest.mark.parametrize("heading", ["prec", "PPT (mm)", "P (in)", "Niederschlag", "p01i"])
def test_rain_under_another_heading_is_not_lost(tmp_path, heading):
    weather = beside(tmp_path, f"{AIR},{heading}", "2024-08-01 12:00,4,270,25,30,8")
    assert f"the column {heading} is not understood" in refusal(tmp_path, weather)


def test_other_depths_are_not_taken_for_rain(tmp_path):
    row = "2024-08-01 12:00,4,270,25,30"
    right = fire(tmp_path, beside(tmp_path, AIR, row))
    assert fire(tmp_path, beside(tmp_path, f"{AIR},Pressure (in),snow_depth_mm", f"{row},29.9,0")) == right


def test_a_reset_in_heavy_rain_is_not_taken_for_evaporation(tmp_path):
    weather = station(tmp_path, "rain_so_far_mm", [0, 2, 4, 3.9, 3.9])
    assert 'line 5: rain_so_far_mm falls a little, to "3.9"' in refusal(tmp_path, weather, **LITTER)


def test_the_clocks_hours_with_no_date_do_not_count_from_the_start(tmp_path):
    hours = table("hour", [0, 1, 2])
    assert "hour may be the clock's" in refusal(tmp_path, hours, start="2024-08-01T14:00-07:00")
    assert fire(tmp_path, hours, start="2024-08-01T00:00-07:00") == fire(tmp_path, hours) == fire(tmp_path, PLAIN)


@pytest.mark.parametrize("day, zone", [("2024-11-03", "-07:00"), ("2024-03-31", "+01:00"), ("2024-10-06", "+10:00")])
def test_local_times_do_not_cross_a_change_of_the_clocks_unseen(tmp_path, day, zone):
    def night(hours, offset=""):
        return table("time", [f"{day}T{hour:02}:00:00{offset}" for hour in hours])

    for more in (dict(time_zone=zone), {}):
        assert f"daylight saving begins or ends on {day}" in refusal(tmp_path, night([0, 1, 3]), **more)
    right = fire(tmp_path, table("hours_since_start", [0, 1, 3]))
    assert fire(tmp_path, night([0, 1, 3], zone)) == fire(tmp_path, night([0, 1, 3]), time_zone="UTC") == right
    assert fire(tmp_path, night([1, 2, 3]), time_zone=zone) == fire(tmp_path, PLAIN)
    lit = dict(start=f"{day} 00:30", time_zone=zone, ignitions=[dict(x=10, y=50, time=f"{day} 05:00")])
    assert "daylight saving" in refusal(tmp_path, CALM, **lit)


@pytest.mark.parametrize(
    "eve, day, zone",
    [
        pytest.param("2024-09-07", "2024-09-08", "-04:00", id="Chile in spring"),
        pytest.param("2024-04-06", "2024-04-07", "-03:00", id="Chile in autumn"),
        pytest.param("2024-04-25", "2024-04-26", "+02:00", id="Egypt"),
        pytest.param("2024-04-13", "2024-04-14", "+01:00", id="Morocco"),
        pytest.param("2017-10-14", "2017-10-15", "-03:00", id="Brazil"),
        pytest.param("2021-10-30", "2021-10-31", "-05:00", id="Mexico"),
    ],
)
def test_every_countrys_change_of_the_clocks_is_known(tmp_path, eve, day, zone):
    def night(offset=""):
        return table("time", [f"{time}:00:00{offset}" for time in (f"{eve}T20", f"{eve}T22", f"{day}T04")])

    assert f"daylight saving begins or ends on {day}" in refusal(tmp_path, night(), time_zone=zone)
    right = fire(tmp_path, table("hours_since_start", [0, 2, 8]))
    assert fire(tmp_path, night(zone)) == fire(tmp_path, night(), time_zone="+05:30") == right


def test_a_forecast_that_has_run_out_is_refused(tmp_path):
    assert "its lines end at 2024-08-01T10:00:00" in refusal(tmp_path, PLAIN, start="2024-08-02T09:00")
    assert fire(tmp_path, PLAIN, start="2024-08-01T12:00") == fire(tmp_path, PLAIN, start="2024-08-01T10:00")


def test_the_hour_that_autumn_repeats_needs_offsets(tmp_path):
    lines = [f"2024-11-03T{hour:02}:00,5,270" for hour in (0, 1, 1, 2)]
    assert "daylight saving" in refusal(tmp_path, beside(tmp_path, WIND, *lines), time_zone="-07:00")


@pytest.mark.parametrize(
    "heading, height", [("level", "10 m above ground"), ("level", "10 m"), ("measurement_height_m", 10)]
)
def test_a_level_or_a_height_of_measurement_is_the_winds(tmp_path, heading, height):
    weather = beside(tmp_path, f"{WIND},{heading}", f"2024-08-01T08:00,5,270,{height}")
    assert 'wind_height to "10m"' in refusal(tmp_path, weather)


@pytest.mark.parametrize("heading", ["SW_IN", "ETo (in)", "Bar (in)", "Temp In"])
def test_not_all_that_ends_with_in_is_rain(tmp_path, heading):
    def burnt(column):
        return fire(tmp_path, beside(tmp_path, f"{AIR},{column}", "2024-08-01T08:00,5,270,30,15,30"))

    assert burnt(heading) == burnt("other")
