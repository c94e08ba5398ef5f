"""The labels of weather rasters that are understood, and whose they are. headings.cpp has those of tables.

Each pattern matches a whole label, or a whole word, in lower case.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Quantity:
    title: str
    # In standard_name and GRIB_ELEMENT, or as a variable's name.
    codes: str
    # Those that name it in a free text.
    words: str
    units: str = ""


SPEED = Quantity(
    "the wind's speed",
    # CF, gridMET, NCEP, NDFD, ECMWF, CMIP and THREDDS.
    "wind_speed|vs|wind|windspd|ws|10si|si10|ws10|sfcwind|wind_speed_height_above_ground",
    "(wind)?(speeds?|spd)|vel(ocity)?|magnitude|ws|wspd|si|vs|ff|sfcwind",
)
DIRECTION = Quantity(
    "the direction that the wind comes from",
    "wind_(from_)?direction|th|wdir|winddir|dwi|10wdir|wdir10|wind_direction_from_which_blowing_height_above_ground",
    "(wind|w)?dir(ections?)?|ang(le)?|azimuth|wd|th|dd|dwi",
    "(arc)?(deg(rees?)?|°)(t|true)?",
)
# CF, NCEP, ECMWF, NASA, CMIP and THREDDS.
U = Quantity(
    "a component of the wind",
    "(eastward|x)_wind|ugrd|10u|u(10m?)?|uas|u-component_of_wind_height_above_ground",
    "components?|eastward|zonal|x|u(grd|as|wnd|wind)?",
)
V = Quantity(
    "a component of the wind",
    "(northward|y)_wind|vgrd|10v|v(10m?)?|vas|v-component_of_wind_height_above_ground",
    "components?|northward|meridional|y|v(grd|as|wnd|wind)?",
)
MOISTURE = Quantity("a fuel's moisture", r".*fuel_moisture.*|d?fm\w*", "moistures?|d?fmc?|mc", "%|percent(age)?|pct")
# The model has no use for these. They are here so that a refusal can say what a file holds.
USELESS = [
    Quantity("gusts", "", "(wind)?gusts?|fg|wsgsmax"),
    Quantity("the extremes of a period", "", "(max|min)(imum)?|peak"),
    Quantity("where the wind blows to", "", "towards?|blowsto|todirection"),
    Quantity("the air's humidity", "", "humidity|rh"),
]

# Without spaces, brackets or the signs for powers, and each with what it is in m/s.
SPEED_UNITS = {
    "wind_m_s": ("mps|m(et(er|re)s?)?(/|per)?s(ec(ond)?)?(-1)?", 1),
    "wind_km_h": ("km?ph|(km|kilomet(er|re)s?)(/|per)?h(r|our)?(-1)?", 1 / 3.6),
    "wind_mph": ("mph|mi(les?)?(/|per)?h(r|our)?(-1)?", 0.44704),
    "wind_knots": ("kts?|knots?", 1852 / 3600),
}

# The words that a free text may have besides its quantity's, none of which can make it another.
PLAIN_WORDS = "|".join(
    [
        "winds?|fuels?|dead|fine|content|horizontal|sustained|instant(aneous)?|mean|average|avg|hourly|daily",
        "forecast|fcst|analysis|values?|data|unknown|gdal|bands?|number|layer|var(iable)?|step|time|date|utc|[tz]",
        "jan|feb|mar|apr|may|june?|july?|aug|sept?|oct|nov|dec|[ap]m|[pmce][sd]t",
        "of|at|in|the|and|from|which|blowing|per|true|north|clockwise",
        "above|ground|agl|near|surface|sfc|specified|heights?|level|midflame|htgl",
        "m|met(er|re)s?|ft|f[eo]+t|maboveground|s|sec(ond)?s?|h|hrs?|hours?|km|km?ph|mph|mps|miles?|kts?|knots?",
        "deg(rees?)?|percent|pct|hrrr|rap|nam|gfs|ndfd|nbm|rtma|era|wrf|gridmet|windninja",
    ]
)

# By the label that says what statistic a band holds, those that are the value itself or its mean.
PLAIN_STATISTICS = {
    "cell_methods": r"((\w+: *)+(point|mean)( (over|within|where) \w+)*( *\(.*?\))? *)*",
    "GRIB_stepType": "instant|avg",  # cfgrib's
    "Grib_Statistical_Interval_Type": "average",  # THREDDS's
    "Grib2_Statistical_Process_Type": "average|unknownstattype--1",
}
# GRIB2's product templates of one forecast. Those of a period have the place of their code for its statistic.
GRIB_TEMPLATES = {"0": None, "1": None, "8": 23, "11": 26}
GRIB_STATISTICS = {"0": "mean", "1": "sum", "2": "maximum", "3": "minimum"}

HEIGHTS_M = {"20ft": 6.096, "10m": 10}
HEIGHT_IN_WORDS = r"(?<![\w.])(\d+(?:\.\d+)?)[ -]?(m|met(?:er|re)s?|ft|f[eo]+t)\b(?![ -]*(?:res|grid|cell|/))"
# ECMWF's, NASA's and WRF's names, such as si10, 10U and WS50M.
HEIGHT_IN_CODE = (
    r"(?:si|ws|wspd|wind_?speed|[uv]|wind(?=_?\d+m))_?(\d{1,3}|1000|\d+(?=m))(?:m|maboveground)?|(\d+)(?:si|[uv])"
)
PRESSURE_IN_WORDS = r"(?<![\w.])\d+ ?(hpa|mb|mbar|millibars?)\b"

# A date, a time of day, or a lead such as f06 or +6 h.
MONTHS = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
DATE_IN_DIGITS = (
    r"(?<!\d)(19|20)\d\d[-/._ ]?(0[1-9]|1[0-2])[-/._ ]?(0[1-9]|[12]\d|3[01])"
    r"|(?<!\d)((19|20)\d\d[-/.]\d\d?[-/.]\d|\d\d?[-/._]\d\d?[-/._](19|20)\d\d|\d\d?/\d\d?/\d\d)"
)
TIME_IN_WORDS = "|".join(
    [
        DATE_IN_DIGITS,
        rf"\d[-_ ]?{MONTHS}|(?<![a-z]){MONTHS}[-_. ]*\d",
        r"\d:\d\d|\d[_ ]?([ap]m|z|utc|[pmce][sd]t)(?![a-z])",
        r"(?<![a-z])t ?\+ ?\d",
        r"\+ ?\d+ ?h|(?<![a-z])(f|fh|fhr|lead|step)[_ =]?0*[1-9]|[1-9]\d*[-_ ]?h(our|r)?s?[_ ](forecast|fcst|lead)",
    ]
)
# A file's name has words of its owner's, so it takes a whole date, or an hour as in t12z or 1400utc.
TIME_IN_NAME = "|".join(
    [
        DATE_IN_DIGITS,
        rf"(\d[-_ ]?{MONTHS}|(?<![a-z]){MONTHS}[-_. ]*\d\d?)[-_., ]*(19|20)\d\d",
        r"(?<!\d)([01]\d|2[0-3])([0-5]\d)?[_ ]?(z|utc)(?![a-z\d])",
    ]
)
WHOLE_TIME = (
    r"(?<!\d)(\d{4})-?(\d\d)-?(\d\d)[t _](\d\d)(?::?(\d\d))?(?::?(\d\d)(?:\.0+)?)?"
    r"[ _]?(?:(?:utc|gmt)?([+-])(\d\d):?(\d\d)|z|utc|gmt)(?![a-z\d+-]|:\d| +[+-] ?\d|_\d{2,3}(?![\dmf]))"
)
# A day, and the times at which a period of it begins and ends.
PERIOD = r"(?<!\d)(\d{4}-?\d\d-?\d\d)[t _](\d\d:?\d\d)[ _]?-(\d\d:?\d\d)(?![a-z\d+-])"
# The tags that say when a raster holds. TIFFTAG_DATETIME is when it was saved.
TAGS_OF_TIMES = (
    r"(nc_global#)?(valid.*(time|date|at|from)(_?utc)?|(date_?)?time(stamp)?(_?utc)?|forecast_?(time|date|hour|period)"
    r"|lead(_?time)?|step|f(xx|hr?)|hour|(system[:_])?time_start|start_?time|time_coverage_start)"
    r"|date|valid"
)
