"""Weather as people save it gives the fire of a clean file, or is refused with its cause."""

import json

import pytest
from cluster import tickgrid
from fires import CALM, write_scenario

KEYS = "wind_mph,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct"
READINGS = ["10.5,270,4.5,5,7,40,70", "0,0,4.5,5,7,40,70", "12,247.5,3.5,5,7,40,70"]


def table(clock, times):
    return f"{clock},station,{KEYS}\n" + "".join(f"{time},Pine Ridge,{line}\n" for time, line in zip(times, READINGS))


def hourly(form, clock="time"):
    return table(clock, [form.format(hour) for hour in (8, 9, 10)])


PLAIN = hourly("2024-08-01 {:02}:00")


def run(folder, weather, **more):
    if not isinstance(weather, dict):
        (folder / "weather.csv").write_bytes(weather if isinstance(weather, bytes) else weather.encode())
    settings = dict(
        landscape=dict(generate="uniform", fuel=102, side_m=3000),
        weather=weather if isinstance(weather, dict) else "weather.csv",
        ignitions=[dict(x=10, y=50)],
        smoke=dict(g_per_kg=0),
        tick_s=300,
    )
    return tickgrid("reference", write_scenario(folder, 30, **settings | more))


def fire(folder, weather, **more):
    result = run(folder, weather, **more)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout.splitlines()[-1])


def refusal(folder, weather, **more):
    result = run(folder, weather, **more)
    assert result.returncode == 2, result.stdout
    return result.stderr


def below_headings(line):
    return PLAIN.replace("\n", f"\n{line}\n", 1)


FORMS = {
    "capitals": PLAIN.upper(),
    "words": PLAIN.replace("_pct", " (%)").replace("wind_mph", "Wind Mph").replace("_from_deg", " from (°)"),
    "semicolons and decimal commas": PLAIN.replace(",", ";").replace(".", ","),
    "tabs": PLAIN.replace(",", "\t"),
    "CR": PLAIN.replace("\n", "\r"),
    "a column added to Windows' lines": PLAIN.replace("\n", "\r,note\n"),
    "Latin-1": PLAIN.replace("Pine", "Pïne").replace("270", "270°").encode("latin-1"),
    "titles": 'sep=,\nThe "ridge\nDate,2024-08-01,Time,14:00\n,,,\n' + PLAIN,
    "empty rows": below_headings(",,,") + ",,,,,,,,\n",
    "a row of units": below_headings("UTC,,mph,degrees,%,%,%,-,"),
    "units in cells": PLAIN.replace("10.5", "10.5\u00a0mph").replace(",70", ",70%"),
    "a comma after each row": PLAIN.replace("70\n", "70,\n"),
    "a line break in a remark": PLAIN.replace("Pine Ridge", '"Pine, ""the""\n\n# Ridge"'),
    "stray quotation marks": PLAIN.replace("_pct\n", "_pct,note\n").replace("70\n", '70,"\n'),
    "headings as numpy writes them": "# " + PLAIN,
    "a column of line numbers": hourly("1,2024-08-01 {}:00", "#,time"),
    "a narrow space": hourly("Aug 1 2024 {}:00\u202fAM"),
    "a.m.": hourly("2024-08-01 {}:00 a.m."),
    "a typeset minus, in Newfoundland": hourly("2024-08-01 {}:00\u221202:30"),
    "a calm": PLAIN.replace(",0,0,", ",0,,"),
    "the compass": PLAIN.replace("270", "W").replace("247.5", "WSW").replace(",0,0,", ",Calm,VRB,"),
    "slashes": hourly("2024/8/1 {}:00"),
    "a month's name": hourly("1-Aug-2024 {}:00:00", "Timestamp"),
    "dots": hourly("01.08.2024 {}:00"),
    "the month first": hourly("8/13/2024 {}:00"),
    "the day first, over midnight": table("time", ["1/8/2024 23:00", "2/8/2024 0:00", "2/8/2024 1:00"]),
    "over noon": table("time", ["Aug 1 2024 11:00 AM", "Aug 1 2024 12:00 PM", "Aug 1 2024 1:00 pm"]),
    "zones": table("time", ["2024-08-01 15:00 UTC", "2024-08-01 9:00 PDT", "2024-08-01 22:30:00 +0530"]),
    "a column of dates": hourly("20240801,{}:00", "Date,Time"),
    "hundreds of hours": hourly("2024,8,1,{}00", "Year,Mth,Day,Time"),
    "whole hours": hourly("2024,8,1,{}", "year,month,day,time"),
    "hours since the start": table("date,hours_since_start", [f"2024-08-01,{hour}" for hour in range(3)]),
}


@pytest.mark.parametrize("form", FORMS)
def test_a_file_as_people_save_it_gives_the_same_fire(tmp_path, form):
    assert fire(tmp_path, FORMS[form]) == fire(tmp_path, PLAIN)


FAULTS = {
    "may have the day or the month first": hourly("8/1/2024 {}:00"),
    "line 2: time must be a date and time": hourly("2024-02-30 {}:00"),
    "line 3: time must be a date and time": PLAIN.replace("09:00", "09:00 IST"),
    "line 3: time has a time zone, but": PLAIN.replace("09:00", "09:00Z"),
    "line 3: time must be later": PLAIN.replace("09:00", "07:00"),
    'line 4: wind_mph must be a number in that unit, not ""': PLAIN.replace(",12,", ",,"),
    'line 4: wind_mph must be a number in that unit, not "12 km/h"': PLAIN.replace(",12,", ",12 km/h,"),
    "line 2: wind_from_deg must be a number": PLAIN.replace("270", ""),
    'wind_mph has the unit "m/s"': below_headings(",,m/s,,,,,,"),
    "no column wind_mph, wind_km_h or wind_m_s": PLAIN.replace("wind_mph", "wind"),
    "close or remove its quotation mark": PLAIN.replace("Pine Ridge", '"'),
    "begin a remark with #": PLAIN + "Source: the ridge's station\n",
    "line 2: time has a zone that no place has": table("time", ["2024-08-01 8:00-8:30", "2024-08-01 8:30-9:00"]),
    "as a spreadsheet dates a bare time": hourly("2024-08-01,1899-12-30 {}:00", "date,time"),
    "not UTF-8": PLAIN.encode("utf-16"),
    "headings of the fuel moistures": "Year,Month,Day\n2024,8,1\n",
    "mherb_pct is 1%, drier than any living fuel": PLAIN.replace(",40,", ",1.0,"),
    "mwoody_pct: is 1.2%, drier than any living fuel": CALM | dict(mwoody_pct=1.2),
    "wetter than any dead fuel": PLAIN.replace(",5,", ",300,"),
    "stand for a missing reading": PLAIN.replace(",12,", ",99,"),
    "radians": PLAIN.replace("270", "4.71").replace("247.5", "4.32"),
}


@pytest.mark.parametrize("cause", FAULTS)
def test_a_refusal_names_its_cause(tmp_path, cause):
    assert cause in refusal(tmp_path, FAULTS[cause])


def test_the_start_tells_the_day_from_the_month(tmp_path):
    for form in ("8/1/2024 {}:00", "1/8/2024 {}:00"):
        assert fire(tmp_path, hourly(form), start="2024-08-01T08:00") == fire(tmp_path, PLAIN)


@pytest.mark.parametrize(
    "clock, form",
    [("year,month,day,hour", "2024,8,1,{}"), ("doy,hour", "214,{}"), ("fecha,hour", "1/8/2024,{}"), ("hour", "{}00")],
)
def test_the_clocks_hour_is_not_counted_from_the_start(tmp_path, clock, form):
    weather = table(clock, map(form.format, range(3)))
    assert "hour may be the clock's" in refusal(tmp_path, weather, start="2024-08-01T01:00")


def test_hours_still_count_from_the_start_where_the_dates_beside_them_agree(tmp_path):
    weather = table("valid,hour", [f"2024-08-01 {14 + hour}:00,{hour}" for hour in range(3)])
    assert fire(tmp_path, weather, start="2024-08-01T14:00") == fire(tmp_path, PLAIN)


def test_times_without_a_zone_need_one_beside_times_that_have_one(tmp_path):
    start = "2024-08-01T15:00Z"
    assert "set wildfire.time_zone" in refusal(tmp_path, PLAIN, start=start)
    assert fire(tmp_path, PLAIN, start=start, time_zone="-07:00") == fire(tmp_path, PLAIN)


def test_a_hurricane_is_taken_if_it_is_expected(tmp_path):
    assert "strongest_wind_m_s = 50" in refusal(tmp_path, CALM | dict(wind_m_s=50), tick_s=1)
    assert fire(tmp_path, CALM | dict(wind_m_s=50), tick_s=1, strongest_wind_m_s=50)["totals"]["burnt_cells"] > 1


@pytest.mark.parametrize(
    "weather",
    [
        hourly("2024-08-01 {:02}:00,UTC", "time,Time zone"),
        below_headings("(UTC),,mph,deg,%,%,%,%,%"),
        "# WEST RIDGE RAWS, all times UTC\n" + PLAIN,
    ],
    ids=["column", "row of units", "title"],
)
def test_a_zone_that_stands_apart_is_not_ignored(tmp_path, weather):
    start = "2024-08-01T09:00Z"
    assert "stands apart" in refusal(tmp_path, weather, start=start, time_zone="+02:00")
    right = fire(tmp_path, hourly("2024-08-01 {:02}:00Z"), start=start)
    assert fire(tmp_path, weather, start=start, time_zone="UTC") == right


def test_each_column_of_a_time_counts(tmp_path):
    start = "2024-08-01T21:30"
    right = fire(tmp_path, table("time", [f"2024-08-01 {hour}:30" for hour in (20, 21, 22)]), start=start)
    assert fire(tmp_path, hourly("2024-08-01,{}:30,PM", "date,time,AM/PM"), start=start) == right
    assert fire(tmp_path, table("date,time,min", [f"2024-08-01,{n},30" for n in (20, 21, 22)]), start=start) == right


def test_a_period_is_not_taken_for_a_time_and_its_zone(tmp_path):
    assert "seem to be periods" in refusal(
        tmp_path, table("time", [f"2024-08-01 0{n}:00-0{n + 1}:00" for n in (6, 7, 8)])
    )


@pytest.mark.parametrize(
    "times", [[" 08:00-09:00"], [" 8:00-9:00", " 10:00-11:00"], ["T08:00-09:00", "T09:00-10:00"]], ids=str
)
def test_one_or_two_periods_of_whole_hours_are_not_taken_for_zones(tmp_path, times):
    assert "seem to be periods" in refusal(tmp_path, table("time", [f"2024-08-01{time}" for time in times]))


def test_early_times_with_a_western_zone_are_not_taken_for_periods(tmp_path):
    hours = table("time", [f"2024-08-01 0{hour}:00-07:00" for hour in (4, 5, 6)])
    assert fire(tmp_path, hours) == fire(tmp_path, PLAIN)
    steady = fire(tmp_path, table("time", ["2024-08-01 06:00"]))
    for time, more in [("T06:00", {}), (" 06:00:00", {}), (" 06:00", dict(start="2024-08-01T06:00-07:00"))]:
        assert fire(tmp_path, table("time", [f"2024-08-01{time}-07:00"]), **more) == steady


@pytest.mark.parametrize("more", [dict(time_zone="UTC"), dict(start="2024-08-01T09:00")], ids=str)
@pytest.mark.parametrize(
    "weather",
    [
        hourly("2024-08-01 {:02}:00,America/Los_Angeles", "time,zone"),
        hourly("2024-08-01 {:02}:00,US/Pacific", "time,tz_name"),
        hourly("2024-08-01 {:02}:00,CST", "time,Time zone"),
        "# All times are Pacific Time\n" + PLAIN,
    ],
    ids=["zone", "another heading", "a name of several zones", "title"],
)
def test_a_zone_whose_offset_is_not_known_is_not_ignored(tmp_path, weather, more):
    assert "its offset is not known" in refusal(tmp_path, weather, **more)


def test_a_zone_that_cannot_change_the_times_is_no_reason_to_refuse(tmp_path):
    right, pacific = fire(tmp_path, PLAIN), dict(time_zone="-07:00", start="2024-08-01T15:00Z")
    assert fire(tmp_path, hourly("2024-08-01 {:02}:00,America/Los_Angeles", "time,tz")) == right
    for weather in [
        hourly("2024-08-01T{:02}:00-07:00,America/Los_Angeles", "time,tz"),
        hourly("2024-08-01 {:02}:00,America/Los_Angeles,-07:00", "time,tz,utc_offset"),
        hourly("2024-08-01 {:02}:00,CAZ548,local", "time,zone,tz"),
        "# All times are Pacific Daylight Time\n" + PLAIN,
    ]:
        assert fire(tmp_path, weather, **pacific) == right


def test_a_column_whose_zone_changes_is_not_ignored(tmp_path):
    assert "stands apart" in refusal(tmp_path, table("time,tz", ["2024-03-10 01:00,PST", "2024-03-10 03:00,PDT"]))


@pytest.mark.parametrize(
    "weather",
    [
        table("hour", [0, 1 / 24, 2 / 24]),
        table("hour", [0, 0.04, 0.08]),
        table("hour", [0, 0.0069, 0.0139]),
        table("hour", [0, 0.125, 0.25]),
        table("valid,hour", [f"2024-08-01 {6 * n}:00,{n / 4}" for n in range(3)]),
        table("hour", [0, 0.5, 1]),
        table("hour", [0, 0.75, 1.5]),
        table("hour", [0, 0.01, 0.02]),
    ],
    ids=["hourly", "rounded", "ten minutes", "three hours", "six hours, beside dates", "a day", "longer", "quarters"],
)
def test_fractions_of_a_day_are_not_taken_for_hours(tmp_path, weather):
    assert "fractions of a day" in refusal(tmp_path, weather)
    assert fire(tmp_path, weather.replace("hour", "hours_since_start"))


@pytest.mark.parametrize("days", [[0, 0.003], [0, 0.5, 2], [0, 1, 4 / 3], [0, 0.5, 5 / 3]], ids=str)
def test_days_are_not_taken_for_hours_though_they_are_far_apart_or_end_with_the_run(tmp_path, days):
    assert "fractions of a day" in refusal(tmp_path, table("hour", days), tick_s=200)


@pytest.mark.parametrize("hours", [[0, 0.25, 0.5], [0, 0.17, 0.33], [0, 0.0833, 0.1667]], ids=str)
def test_times_of_a_day_are_refused_however_long_the_run_is(tmp_path, hours):
    short, long = (
        dict(tick_s=round(hours[1] * 86_400 / 30 * share), embers=dict(per_hectare=0)) for share in (0.4, 1.1)
    )
    for run_of in (short, long, dict(tick_s=round(hours[2] * 120, 3))):
        assert "rename it to hours_since_start" in refusal(tmp_path, table("hour", hours), **run_of)


def test_fractions_of_an_hour_are_read_where_they_cannot_be_days(tmp_path):
    def lasting(hours, weather):
        return fire(tmp_path, weather, tick_s=120 * hours, embers=dict(per_hectare=0), landscape=slow)

    slow = dict(generate="uniform", fuel=181, side_m=3000)
    dated = table("valid,hour", [f"2024-08-01 8:{15 * n:02},{n / 4}" for n in range(3)])
    assert lasting(8, dated) == lasting(8, table("hours_since_start", [0, 0.25, 0.5]))


def station(folder, heading, rain, minutes=60):
    """The run starts at its last line, when the rain has done its work."""
    lines = [f"{(n + 1 - len(rain)) * minutes / 60},30,20,10,270,{one:g}\n" for n, one in enumerate(rain)]
    (folder / "pine.csv").write_text(
        f"hours_since_start,temp_c,rh_pct,wind_mph,wind_from_deg,{heading}\n" + "".join(lines)
    )
    return dict(file="pine.csv", mherb_pct=30, mwoody_pct=60)


SHOWERS = [0, 0.5, 1, 0.25, 0, 0, 0.5, 0.25] + 7 * [0]
TOTALS = {
    "reset while dry": [0, 0.5, 1.5, 1.75, 1.75, 0, 0.5] + 8 * [0.75],
    "reset in the rain": [0, 0.5, 1.5, 0.25, 0.25, 0.25, 0.75] + 8 * [1],
    "reset every six hours": [0, 0.5, 1.5, 1.75, 0, 0, 0.5, 0.75, 0.75, 0.75] + 5 * [0],
    "of the season, evaporating": [600, 600.5, 601.5, 601.75, 601.5, 601.25, 602.25] + 8 * [602.5],
}
LITTER = dict(landscape=dict(generate="uniform", fuel=12, side_m=3000))


@pytest.mark.parametrize("total", TOTALS)
def test_a_running_total_is_not_taken_for_each_lines_rain(tmp_path, total):
    right = fire(tmp_path, station(tmp_path, "rain_mm", SHOWERS), **LITTER)
    assert "the heading rain_so_far_mm" in refusal(tmp_path, station(tmp_path, "Precip (mm)", TOTALS[total]))
    assert fire(tmp_path, station(tmp_path, "rain_so_far_mm", TOTALS[total]), **LITTER) == right


@pytest.mark.parametrize(
    "total",
    [[99, 100, *8 * [0], 101], [4, 4, 0, 4], [3.75, 3.75, 3.5, 3.75], [3.75, 3.75, 3.5, 3.5]],
    ids=["a long gap", "a short gap", "a flicker", "evaporation"],
)
def test_a_total_that_dips_is_not_rained_again(tmp_path, total):
    assert "line 4: rain_so_far_mm falls, but may be a gap" in refusal(
        tmp_path, station(tmp_path, "rain_so_far_mm", total)
    )


def test_each_kind_of_rain_is_read_as_its_heading_says(tmp_path):
    def after(*gauge):
        return fire(tmp_path, station(tmp_path, *gauge), **LITTER)

    assert after("rain_since_last_mm", SHOWERS) == after("rain_mm", SHOWERS) != after("rain_mm", 15 * [0])
    assert after("rain_since_last_mm", TOTALS["reset while dry"]) != after("rain_mm", SHOWERS)
    hourly_sums = after("HrlyPcp (mm)", [0, 0.5, 0.5] + 9 * [0], 30)
    assert hourly_sums == after("rain_since_last_mm", [0, 0.25, 0.25] + 9 * [0], 30)
    of_the_last_day = [0, 1] + 23 * [3] + [2, 0]
    assert "running total" in refusal(tmp_path, station(tmp_path, "rain_mm", of_the_last_day))
    assert "line 28: rain_so_far_mm falls twice" in refusal(
        tmp_path, station(tmp_path, "rain_so_far_mm", of_the_last_day)
    )


def test_an_ignitions_period_is_not_taken_for_a_time_and_its_zone(tmp_path):
    def lit(time):
        return dict(start="2024-08-01T05:00-07:00", ignitions=[dict(x=10, y=50, time=f"2024-08-01 {time}")])

    assert "may be a period" in refusal(tmp_path, CALM, **lit("05:00-08:00"))
    assert fire(tmp_path, CALM, **lit("06:00-07:00")) == fire(tmp_path, CALM, **lit("05:00:00-08:00"))


@pytest.mark.parametrize("form", ["2023-08-01 {}:00", "08.01.2024 {}:00"])
def test_weather_that_ends_long_before_the_start_is_refused(tmp_path, form):
    start = "2024-08-01T08:00"
    assert "over a day before the run starts" in refusal(tmp_path, hourly(form), start=start)
    assert fire(tmp_path, hourly(form) + PLAIN, start=start) == fire(tmp_path, PLAIN)


def test_a_spreadsheets_error_is_not_taken_for_a_comment(tmp_path):
    assert "#VALUE!" in refusal(tmp_path, PLAIN.replace("2024-08-01 09:00", "#VALUE!"))
