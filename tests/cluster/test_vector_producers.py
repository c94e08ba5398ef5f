"""The files of known producers need no setting, and the advice of every other refusal leads to the right fire."""

import json
import re
import zipfile
from pathlib import Path

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, tickgrid
from fires import CALM, Landscape, write_scenario
from osgeo import gdal

pytestmark = pytest.mark.usefixtures("own_cache")

NOON, LIT, LIT_MS, LATE = "2024-08-01T12:00Z", "2024-08-01T12:10Z", 1722514200000, "2024-08-01T18:00Z"
DAY_MS = 86_400_000
SPOT = dict(type="Point", coordinates=[0.005, -0.01])
RING = [[0.004, -0.009], [0.004, -0.011], [0.006, -0.011], [0.006, -0.009], [0.004, -0.009]]
PATCH = dict(type="Polygon", coordinates=[RING])
ABROAD = dict(type="Polygon", coordinates=[[[x - 120, y + 40] for x, y in RING]])
LINE = dict(type="LineString", coordinates=[[0.006, 0.01], [0.006, -0.04]])
FAR_LINE = dict(type="LineString", coordinates=[[0.026, 0.01], [0.026, -0.04]])


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def feature(geometry, **properties):
    return dict(type="Feature", geometry=geometry, properties=properties)


def collection(*features, **members):
    return dict(type="FeatureCollection", features=features) | members


def saved(document, name="in.geojson"):
    Path(name).write_text(document if isinstance(document, str) else json.dumps(document))
    return name


def converted(document, name, **options):
    gdal.VectorTranslate(name, saved(document, "source.geojson"), **options)
    return name


def run(live=None, **settings):
    """Twenty minutes, with any live input after ten."""
    usual = dict(
        landscape=dict(generate="uniform", fuel=102, side_m=3000),
        weather=CALM | dict(wind_m_s=4, wind_from_deg=270),
        ignitions=[dict(x=18, y=37)],
        embers=dict(per_hectare=0),
        smoke=dict(g_per_kg=0),
        tick_s=60,
        start=NOON,
    )
    inputs = ["--inputs", saved(dict(tick=10, input=live), "inputs")] if live else []
    return tickgrid("reference", write_scenario(Path(), 20, **usual | settings), *inputs)


def fire(live=None, **settings):
    done = run(live, **settings)
    assert done.returncode == 0, done.stderr
    return done.stdout


def refusal(live=None, **settings):
    done = run(live, **settings)
    assert done.returncode == 2 and "Traceback" not in done.stderr, done.stderr
    return done.stderr


def advised(setting, live=None, **settings):
    """The fire with the value that its refusal gives for that setting."""
    said = refusal(live, **settings)
    where = re.search(rf'add "{setting}": ' if live else rf"set wildfire\.{setting} = ", said)
    assert where, said
    more = {setting: json.JSONDecoder().raw_decode(said, where.end())[0]}
    return fire(live | more, **settings) if live else fire(**settings | more)


def lit(geometry, **properties):
    return fire(ignitions=saved(feature(geometry, **properties), "plain.geojson"))


def stopped(**properties):
    return fire(barriers=saved(feature(LINE, **properties), "plain.geojson"))


def observed(perimeter, **more):
    return dict(kind="observed", perimeter=perimeter, erase=True) | more


DETECTIONS = """latitude,longitude,bright_ti4,scan,track,acq_date,acq_time,satellite,confidence,version,frp,daynight
64.1,-147.7,330.2,0.39,0.36,2024-07-31,25,N,nominal,2.0NRT,3.1,N
-0.01,0.005,330.2,0.39,0.36,2024-08-01,1210,N,nominal,2.0NRT,4.2,D
-33.5,151.1,301.9,0.39,0.36,2024-08-01,330,N,low,2.0NRT,0.6,D
"""


def test_satellite_detections_are_lit_at_their_time_in_every_format():
    right = lit(SPOT, time=LIT)
    assert right != lit(SPOT)
    assert fire(ignitions=saved(DETECTIONS, "firms.csv"), time_zone="-07:00") == right
    with zipfile.ZipFile("firms.zip", "w") as archive:
        archive.writestr("fire_nrt_SV-C2_1.csv", DETECTIONS)
        archive.writestr("Readme.txt", "README")
    assert fire(ignitions="firms.zip") == right
    row = feature(SPOT, BRIGHT_TI4=330.2, ACQ_DATE="2024-08-01", ACQ_TIME="1210", SATELLITE="N")
    assert fire(ignitions=converted(row, "firms.shp")) == right
    about = (
        "<description><![CDATA[<b>Detection Time: </b> 2024-08-01 12:10 UTC<br/><b>Scan: </b> 0.4 km]]></description>"
    )
    corners = " ".join(f"{x},{y},0" for x, y in RING)
    pixel = f"<Polygon><outerBoundaryIs><LinearRing><coordinates>{corners}</coordinates></LinearRing></outerBoundaryIs></Polygon>"
    centres = f"<Folder><Placemark>{about}<Point><coordinates>0.005,-0.01,0</coordinates></Point></Placemark></Folder>"
    pixels = f"<Folder><visibility>0</visibility><Placemark>{about}{pixel}</Placemark></Folder>"
    assert fire(ignitions=saved(f"<kml><Document>{centres}{pixels}</Document></kml>", "firms.kml")) == right
    assert "cut short" in refusal(ignitions=saved(DETECTIONS[:-30], "firms.csv"))
    assert advised("ignitions_time_s", ignitions=saved(DETECTIONS, "firms.csv"), start=LATE) == fire(
        ignitions=saved(SPOT), start=LATE
    )


PERIMETERS = {
    "WFIGS": dict(
        OBJECTID=4,
        poly_FeatureCategory="Wildfire Daily Fire Perimeter",
        poly_CreateDate=LIT_MS - DAY_MS,
        poly_DateCurrent=LIT_MS + DAY_MS,
        poly_PolygonDateTime=LIT_MS,
        attr_FireDiscoveryDateTime=LIT_MS - 9 * DAY_MS,
        attr_EstimatedCostToDate=40000,
    ),
    "CAL FIRE": dict(source="FIRIS", type="Heat Perimeter", poly_DateCurrent=LIT_MS, area_acres=12.5),
    "CWFIS": dict(hcount=31, firstdate="2024-07-22 19:02:00", lastdate="2024-08-01 12:10:00", area=48.1),
    "EFFIS": dict(FIREDATE="2024-07-30 11:53:00", FINALDATE="2024-08-01 12:10:00", LASTUPDATE="2024-08-02", MIXED="4"),
}


@pytest.mark.parametrize("producer", PERIMETERS)
def test_an_agencys_perimeter_keeps_its_time_in_a_file_and_live(producer):
    country = collection(feature(ABROAD, **PERIMETERS[producer]), feature(PATCH, **PERIMETERS[producer]))
    assert fire(ignitions=saved(country)) == lit(PATCH, time=LIT)
    assert fire(observed(country)) == fire(observed(PATCH))
    stale = dict(start="2024-08-01T15:00Z")
    assert "has the time 2024-08-01T12:10:00Z" in refusal(observed(country), **stale)
    assert advised("ignore_times", observed(country), **stale) == fire(observed(PATCH))


def test_a_perimeter_is_not_lit_when_its_fire_was_found():
    history = feature(PATCH, YEAR_=2024, ALARM_DATE=LIT_MS - 9 * DAY_MS, CONT_DATE=LIT_MS, CAUSE=14)
    assert advised("ignitions_ignore_properties", ignitions=saved(history)) == lit(PATCH)
    found = dict(IrwinID="{A1}", FireDiscoveryDateTime=LIT_MS, DispatchCenterID=7)
    assert lit(SPOT, **found) == lit(SPOT, time=LIT)
    assert "is not understood" in refusal(ignitions=saved(feature(PATCH, **found)))


def test_a_time_under_another_label_is_refused_until_it_is_named():
    flown = collection(feature(PATCH, Flown=LIT, sortie=3))
    assert advised("ignitions_time_property", ignitions=saved(flown)) == lit(PATCH, time=LIT)
    assert advised("ignitions_ignore_properties", ignitions=saved(flown)) == lit(PATCH)
    assert advised("time_property", observed(flown)) == fire(observed(PATCH))
    for stale in (observed(flown, time_property="Flown"), observed(feature(PATCH, Time=LIT))):
        assert "but the run is at" in refusal(stale, start=LATE)
    assert "but the run is at" in refusal(observed(feature(PATCH, time_s=9000)))
    assert "is not understood" in refusal(observed(collection(feature(PATCH), properties=dict(date=LIT))))


def test_a_date_and_a_packed_clock_are_one_time():
    assert fire(ignitions=saved(feature(SPOT, date="2024-08-01", time="1210")), time_zone="UTC") == lit(SPOT, time=LIT)
    assert "must be a date and time" in refusal(ignitions=saved(feature(SPOT, date="2024-08-01", time=12)))


def test_data_in_a_kmls_own_namespace_is_read():
    data = '<ExtendedData xmlns:my="urn:fire"><my:time_s>600</my:time_s></ExtendedData>'
    placemark = f"<kml><Placemark>{data}<Point><coordinates>0.005,-0.01</coordinates></Point></Placemark></kml>"
    assert fire(ignitions=saved(placemark, "own.kml")) == lit(SPOT, time=LIT)


@pytest.mark.parametrize(
    "members",
    [
        dict(exceededTransferLimit=True),
        dict(properties=dict(exceededTransferLimit=True)),
        dict(numberMatched=2, numberReturned=1),
        dict(totalFeatures=2),
        dict(links=[dict(rel="next", href="items?offset=1")]),
    ],
)
def test_one_page_of_a_download_is_not_taken_for_all(members):
    assert advised("barriers_accept_incomplete", barriers=saved(collection(feature(LINE), **members))) == stopped()
    assert advised("accept_incomplete", observed(collection(feature(PATCH), **members))) == fire(observed(PATCH))


def test_every_format_and_every_use_may_be_a_page():
    page = collection(feature(SPOT, name="Pine"), exceededTransferLimit=True)
    assert advised("ignitions_accept_incomplete", ignitions=saved(page)) == lit(SPOT)
    assert advised("places_accept_incomplete", places=saved(page)) == fire(places=saved(page["features"][0]))
    esri = dict(geometryType="esriGeometryPoint", spatialReference=dict(wkid=4326), fields=[])
    esri["features"] = [dict(attributes={}, geometry=dict(x=0.005, y=-0.01))]
    assert fire(ignitions=saved(esri, "esri.json")) == lit(SPOT)
    assert "part of a download" in refusal(ignitions=saved(esri | dict(exceededTransferLimit=True), "esri.json"))
    esri["fields"] = [
        dict(name="FireDiscoveryDateTime", type="esriFieldTypeDate"),
        dict(name="IrwinID", type="esriFieldTypeString"),
    ]
    esri["features"][0]["attributes"] = dict(FireDiscoveryDateTime=LIT_MS, IrwinID="{A1}")
    assert fire(ignitions=saved(esri, "esri.json")) == lit(SPOT, time=LIT)
    gml = Path(converted(feature(SPOT), "wfs.gml"))
    assert fire(ignitions=gml.name) == lit(SPOT)
    gml.write_text(gml.read_text().replace("FeatureCollection", 'FeatureCollection numberMatched="9"', 1))
    assert "1 features of 9" in refusal(ignitions=gml.name)
    whole = collection(feature(LINE), feature(ABROAD), numberMatched=2, timeStamp=LATE, links=[dict(rel="next")])
    assert fire(barriers=saved(whole)) == stopped()


def test_a_missing_geometry_is_refused_in_a_file_of_barriers():
    assert advised("barriers_accept_incomplete", barriers=saved(collection(feature(None), feature(LINE)))) == stopped()


def test_rings_that_overlap_are_refused_in_a_file_and_live():
    shifted = [[x + 0.001, y] for x, y in RING]
    for rings, cause in [([RING, shifted], "another ring"), ([RING, RING], "repeats it"), ([RING + RING], "itself")]:
        invalid = dict(type="Polygon", coordinates=rings)
        assert cause in refusal(ignitions=saved(invalid)) and cause in refusal(observed(invalid))
    apart = fire(ignitions=saved(dict(type="MultiPolygon", coordinates=[[RING], [shifted]])))
    joined = lit(dict(type="Polygon", coordinates=[RING[:2] + shifted[2:4]]))
    cells = [json.loads(one.splitlines()[0])["totals"]["burnt_cells"] for one in (apart, joined)]
    assert cells[0] == cells[1]


def test_a_barrier_stands_from_its_time():
    assert stopped(time=LATE) == fire() != stopped() == stopped(time="2024-07-01", created="2019-05-05")
    live = fire(dict(kind="firebreak", geojson=LINE))
    assert stopped(time=LIT) == live not in (fire(), stopped())
    assert fire(dict(kind="firebreak", geojson=feature(LINE, time=LATE))) == fire()
    assert advised("barriers_time_property", barriers=saved(feature(LINE, cut=LIT))) == live
    assert advised("barriers_ignore_times", barriers=saved(feature(LINE, time="soon"))) == stopped()


def test_only_the_lines_that_are_completed_stop_the_fire():
    def lines(near, label="FeatureCategory"):
        return collection(feature(LINE, **{label: near}), feature(FAR_LINE, **{label: "Completed Hand Line"}))

    assert fire(barriers=saved(lines("Completed Dozer Line"))) == stopped()
    for other in ("Proposed Dozer Line", "Uncontrolled Fire Edge", "Escape Route"):
        assert fire(barriers=saved(lines(other))) == fire()
    assert fire(barriers=converted(lines("Planned Hand Line"), "lines.shp")) == fire()
    assert fire(barriers=saved(lines("Proposed Dozer Line", "type"))) == fire()
    only_a_plan = feature(LINE, FeatureCategory="Proposed Dozer Line")
    for doubtful in (lines("Goat Track"), lines("proposed", "status"), only_a_plan):
        assert advised("barriers_ignore_properties", barriers=saved(doubtful)) == stopped()


def test_a_map_of_roads_needs_no_setting_if_its_producer_is_known():
    assert stopped(osm_id="88", fclass="track", code=5142, maxspeed=0, other=7) == stopped()
    assert stopped(highway="primary", width="90") == stopped(width_m=90) != stopped()
    assert advised("barriers_ignore_properties", barriers=saved(feature(LINE, AADT=1200, BMP=0.4))) == stopped()


def test_a_live_ignition_may_be_geojson():
    assert fire(dict(kind="ignite", geojson=feature(SPOT, time=LIT)), ignitions=[]) == lit(SPOT, time=LIT)
    assert "outside the landscape" in refusal(dict(kind="ignite", geojson=dict(SPOT, coordinates=[-0.01, 0.005])))


def test_only_the_clocks_of_the_landscapes_own_part_of_the_world_put_a_time_in_doubt():
    land = Landscape(Path())
    spot = dict(type="Point", coordinates=land.lon_lat(20.5, 20.5))

    def in_california(start, **properties):
        fuel = dict(fuel=land.write("fuel.tif", land.values["fuel"]))
        return dict(landscape=fuel, start=start, ignitions=saved(feature(spot, **properties)))

    in_europes_night = fire(**in_california("2024-10-27T01:50", time="2024-10-27T02:05"))
    assert in_europes_night == fire(**in_california("2024-10-27T01:50", time_s=900))
    assert "may be an hour off" in refusal(**in_california("2024-11-03T01:50", time="2024-11-03T02:05"))


def test_detections_on_the_far_side_of_the_earth_are_left_out():
    land = Landscape(Path())
    lon, lat = land.lon_lat(20.5, 20.5)
    fuel = dict(landscape=dict(fuel=land.write("fuel.tif", land.values["fuel"])))
    rows = DETECTIONS.replace("-0.01,0.005", f"{lat},{lon}").replace("-33.5,151.1", "0.1,-27.1")
    right = fire(ignitions=saved(feature(dict(type="Point", coordinates=[lon, lat]), time=LIT)), **fuel)
    assert fire(ignitions=saved(rows.replace("1210", "1210.0"), "firms.csv"), **fuel) == right


def test_an_empty_download_does_not_erase_the_land_that_was_seen():
    assert "write [] if nothing has burnt" in refusal(observed(collection(), within=PATCH))
    assert fire(observed([], within=PATCH)) != fire()


def test_a_live_run_refuses_to_erase_most_of_its_fire_unless_it_is_told_to(up, tmp_path):
    land = dict(generate="uniform", fuel=102, side_m=3000)
    lit_widely = dict(ignitions=[dict(x=50, y=50, radius_m=900)], smoke=dict(g_per_kg=0))
    cluster = up(write_scenario(tmp_path, 1_000_000, tick_s=1, landscape=land, weather=CALM, **lit_widely), 1)
    cluster.await_tick(0)
    live, heart = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S), [[[45, 45], [55, 45], [55, 55], [45, 55]]]
    with pytest.raises(client.Refused, match="would erase most of the fire"):
        live.observe(heart)
    seen = live.observe(heart, within=[[[45, 45], [60, 45], [60, 55], [45, 55]]])
    assert cluster.stream(seen + 1)[seen]["totals"]["burnt_cells"] > 2700
    erased = live.observe(heart, erase=True)
    assert cluster.stream(erased + 1)[erased]["totals"]["burnt_cells"] == 100


def test_a_road_stands_however_lately_its_record_was_changed():
    assert stopped(FULLNAME="Oak Rd", LASTUPDATE=LIT_MS + DAY_MS) == stopped()
    assert stopped(highway="primary", timestamp=LATE, maxwidth="2.5") == stopped()
    assert advised("barriers_ignore_properties", barriers=saved(feature(LINE, timestamp=LATE))) == stopped()


def test_a_crews_line_stands_from_when_it_was_mapped():
    crew = dict(IRWINID="{A1}", FeatureCategory="Completed Dozer Line", LineWidthFeet=300, CreateDate=LIT_MS)
    assert stopped(**crew) == stopped(time=LIT, width_m=91.44) != stopped(width_m=91.44)
    in_the_east = saved(feature(LINE, **crew, LineDateTime="2024-08-01 18:00"))
    assert fire(barriers=in_the_east, time_zone="+10:00") == fire()


def test_a_common_label_shows_no_producer():
    for own in (dict(LastUpdate=LIT), dict(highway="SR-70", delay=600), dict(IRWINID="{A1}", DATE_CUR="20240801")):
        assert advised("ignitions_ignore_properties", ignitions=saved(feature(SPOT, **own))) == lit(SPOT)
    by_the_clock = saved(feature(SPOT, **{"Detection Time": "2024-08-01 05:10"}))
    assert fire(ignitions=by_the_clock, time_zone="-07:00") == lit(SPOT, time=LIT)


def test_a_hull_of_detections_is_a_perimeter_and_no_pixel():
    hull = dict(type="Polygon", coordinates=[RING[:2] + [[0.005, -0.012]] + RING[2:]])
    first = dict(acq_date="2024-08-01", acq_time=1210)
    assert lit(hull, **first) == lit(hull, time=LIT)
    assert fire(observed(feature(hull, **first))) == fire(observed(hull))


def test_a_time_that_the_user_names_keeps_the_zone_of_its_label_or_its_producer():
    for labels in ({"Time (UTC)": "2024-08-01 12:10"}, dict(BRIGHT_T31=301, ACQ_DATE="2024/08/01 12:10:00")):
        zoned = dict(ignitions=saved(feature(SPOT, **labels)), time_zone="-07:00")
        assert advised("ignitions_time_property", **zoned) == lit(SPOT, time=LIT)
    zoned = dict(ignitions=saved(feature(SPOT, time_pdt="2024-08-01 05:10")), ignitions_time_property="time_pdt")
    assert fire(**zoned, time_zone="-07:00") == lit(SPOT, time=LIT)
    assert "the zone that its label names" in refusal(**zoned, time_zone="-08:00")


def test_a_flights_cloud_is_not_lit():
    cloud = dict(type="Polygon", coordinates=[[[x + 0.01, y] for x, y in RING]])
    flight = collection(
        feature(PATCH, FeatureCategory="IR Heat Perimeter"), feature(cloud, FeatureCategory="IR Cloud Cover")
    )
    assert fire(ignitions=saved(flight)) == lit(PATCH)


def test_a_live_point_just_beyond_the_landscape_is_not_lit_at_its_edge():
    beyond, seen = dict(SPOT, coordinates=[0.03, -0.01]), dict(acq_date="2024-08-01", acq_time=1210)
    assert "outside the landscape" in refusal(dict(kind="ignite", geojson=beyond))
    detections = collection(feature(SPOT, **seen), feature(beyond, **seen))
    assert fire(dict(kind="ignite", geojson=detections), ignitions=[]) == lit(SPOT, time=LIT)


def test_a_place_with_no_geometry_may_be_left_out():
    towns = [feature(SPOT, name="Pine"), feature(None, name="Oak")]
    assert advised("places_accept_incomplete", places=saved(collection(*towns))) == fire(places=saved(towns[0]))


@pytest.mark.parametrize("title", ["sep=;\r\n", "Strikes of 1 August;;\n\nFrom: dispatch, Chico\n"])
def test_a_table_may_have_a_title(title):
    table = saved(f"{title}longitude;latitude;time_s\n0,005;-0,01;600\n  \n", "strikes.csv")
    assert fire(ignitions=table) == lit(SPOT, time=LIT)


@pytest.mark.parametrize(
    "labels", [dict(tunnel="yes"), dict(tunnel="T"), dict(other_tags='"layer"=>"-1","tunnel"=>"culvert"')], ids=str
)
def test_a_road_in_a_tunnel_stops_no_fire(labels):
    roads = collection(feature(LINE, highway="primary", **labels), feature(FAR_LINE, highway="primary", tunnel="F"))
    assert fire(barriers=saved(roads)) == fire() != stopped(highway="primary", tunnel="no")
    assert fire(barriers=saved(roads), barriers_ignore_properties=list(labels)) == stopped()


def test_only_a_known_word_makes_a_road_a_tunnel():
    for empty in ("NA", "N/A", "-", "0.0"):
        assert stopped(highway="primary", tunnel=empty) == stopped()
    assert '"Unknown", which is not understood' in refusal(barriers=saved(feature(LINE, tunnel="Unknown")))


def test_a_number_that_may_be_a_size_is_not_passed_over_beside_a_time():
    assert advised("ignitions_ignore_properties", ignitions=saved(feature(SPOT, time=LIT, r=200))) == lit(
        SPOT, time=LIT
    )
    assert '"r" is not understood' in refusal(ignitions=saved(feature(SPOT, r=200)), ignitions_time_s=0)
    assert '"w" is not understood' in refusal(barriers=saved(feature(LINE, time=LIT, w=200)))
    assert lit(SPOT, time=LIT, radius_m=90, r=200) == lit(SPOT, time=LIT, radius_m=90)
