import io
import json
import math
import uuid
from collections.abc import Callable, Iterable
from contextlib import closing
from functools import partial
from typing import Any
from urllib.parse import urlencode

import numpy as np

from .connection import BRIEF_STATUS, Connection, Patience, Refused, Unavailable, first_change_since, naming
from .earth import coordinates_on, raster_of
from .history import table_of
from .merged_stream import MergedStream
from .moment import moment_after
from .place import cell_at_lon_lat

# With a long period, an input is bound to a tick no further than this beyond the published one.
INPUT_DELAY_TICKS = 3


def last_tick_in(status):
    """A run may be resumed with another last tick, so only a gateway that hears a leader knows it."""
    if status["leader"] is None or status.get("ticks_needed"):
        return math.inf
    return max(status["last_tick"], status["tick"] or 0)


def why_no_tick(status, tick):
    """None if `tick` is still to come from the gateway whose status this is, as when the run is paused."""
    if status["leader"] is None or status["alarm"] or status.get("ticks_needed"):
        return status["alarm"] or status["reason"]
    if status["tick"] is not None and (tick is None or tick <= status["tick"]):
        return f"tick {status['tick'] if tick is None else tick} is published, but does not arrive"
    return None


def array_in(npy):
    """np.load would copy a field at a time."""
    file = io.BytesIO(npy)
    np.lib.format.read_magic(file)
    (rows,), _, row_type = np.lib.format.read_array_header_1_0(file)
    return np.frombuffer(bytearray(npy), row_type, rows, file.tell())


def plain(value: Any, has_zone: Callable[[], bool] = lambda: True) -> Any:
    """What JSON has in place of a time, or of numpy's numbers, in any input.

    numpy's times are in UTC, as the client gives them, unless the run's start has no zone.
    """
    if isinstance(value, np.datetime64):
        return f"{value.astype('datetime64[s]')}{'Z' * has_zone()}"
    if hasattr(value, "tz_localize") and getattr(value, "tzinfo", "") is None and has_zone():
        raise TypeError(f"pandas's {value} may be in UTC or on the run's clock; give it its zone with tz_localize()")
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if not hasattr(value, "tolist"):
        raise TypeError(f"an input cannot hold a {type(value).__name__}")
    return list(value) if isinstance(value, np.ndarray) and value.dtype.kind == "M" else value.tolist()


class Run:
    """A run, reached through a list of gateways, or through one gateway and the others that it names.

    Every call is retried for up to `patience_s` while gateways are down or the run is recovering, and then raises
    Unavailable. No window is older than a tick that this object has already seen or changed, whichever gateway answers.
    `authority` is the cluster's authority.pem.
    """

    def __init__(self, urls="http://127.0.0.1:8700", token=None, authority=None, patience_s=60):
        self._connection = Connection(urls, token, authority, patience_s)
        self._credentials = {"token": token or None, "authority": authority}
        self.min_tick = 0
        self._known_model = None
        self._run_of_lines = None
        self._lines: list = []
        self._items: list = []

    def _get(self, path):
        return json.loads(self._connection.request(path)[1])

    def _request_from(self, min_tick: int, path: str) -> tuple:
        """The ticks until an input shows may take longer than the patience, though nothing is wrong."""
        try:
            return self._connection.request(path)
        except Unavailable:
            status = self._connection.glance(BRIEF_STATUS, Patience(0)) if min_tick else None
            if not status or status["state"] != "running" or status["reason"] or status["tick"] is None:
                raise
            if not 0 <= min_tick - status["tick"] <= INPUT_DELAY_TICKS:
                raise
        seconds = self._connection.patience_s + (min_tick - status["tick"]) * status["period_ms"] / 1000
        return self._connection.request(path, patience=Patience(seconds))

    def _saw(self, tick):
        self.min_tick = max(self.min_tick, tick)
        return tick

    @property
    def model(self):
        """The model's fields, their units, and where its grid lies."""
        return self._get("/v1/model")

    def _described(self, fields=None):
        """The model, for what stays the same in a run. Only an upgrade changes its fields."""
        model = self._known_model
        if not model or (fields and fields != tuple(field["name"] for field in model["fields"])):
            model = self._known_model = self.model
        return model

    def _plain(self, value: Any) -> Any:
        return plain(value, lambda: (self._described().get("start") or "Z").endswith("Z"))

    def location(self) -> dict:
        """The options by which the program reaches this run. It raises Refused if another has taken the address."""
        self._get(BRIEF_STATUS)
        return {"url": list(self._connection.urls), "run": self._connection.run} | self._credentials

    def status(self):
        """From a gateway that hears a leader, if there is one."""
        return self._status("/v1/status", Patience(self._connection.patience_s))

    def _status(self, path, patience):
        status = json.loads(self._connection.request(path, patience=patience)[1])
        self._connection.learn_gateways(status)
        return self._best_informed(status, path, patience)

    def _best_informed(self, status: dict, path: str, patience: Patience) -> dict:
        """The present gateway's `status`, unless it hears no leader and another does."""
        if status["leader"] is not None:
            return status
        for _ in self._connection.urls[1:]:
            self._connection.turn_to_next()
            if (other := self._connection.glance(path, patience)) and other["leader"] is not None:
                return other
        self._connection.turn_to_next()
        return status

    def ticks(self, start=None):
        """Yields each tick's record once and in order, from `start` or else the latest, until the run's last.

        It waits for as long as the run is paused or slow, but only for `patience_s` while no gateway can serve it.
        It follows two gateways at once, so that losing one delays no tick. A branch has no ticks before its first.
        After an amendment it warns, and goes back to the first tick that has changed.
        """
        tick, run, patience = start, None, Patience(self._connection.patience_s)
        while True:
            status = self._status(BRIEF_STATUS, patience)
            if (changed := first_change_since(run, status)) is not None:
                run, tick = status["run"], tick and min(tick, max(changed, start or 0))
            if status["run"] not in (None, run := run or status["run"]):
                raise Refused(409, "another run has taken this one's address; make a new Run to follow that")
            if tick is None and status["leader"] is not None and status["tick"] is not None:
                tick = max(self.min_tick, status["tick"])
            if tick is not None and status.get("origin"):
                tick = max(tick, status.get("first_tick", status["origin"]["tick"] + 1))
            if tick is not None and tick > last_tick_in(status):
                return
            if not why_no_tick(status, tick):
                patience.renew()
            # A gateway that hears no leader can give old ticks, but does not know the latest. One that has
            # never heard any does not know its run.
            if status["run"] is not None and (tick is not None or status["leader"] is not None):
                for record in self._records(run, tick, patience):
                    tick = self._saw(record["tick"]) + 1
                    yield record
                    if tick > last_tick_in(status):
                        # A run that has finished may be gone by now.
                        if latest := self._connection.glance(BRIEF_STATUS):
                            status = self._best_informed(latest, BRIEF_STATUS, patience)
                        if first_change_since(run, status) is not None:
                            break
                        if status["run"] not in (None, run) or tick > last_tick_in(status):
                            return
            self._connection.turn_to_next(patience, f"/v1/ticks: {why_no_tick(status, tick) or 'the stream broke'}")

    def _records(self, run, tick, patience):
        """The records from `tick`, or from the latest, for as long as some gateway gives them."""
        with closing(MergedStream(self._connection.urls, partial(self._follow, run), tick)) as events:
            for record in events:
                patience.renew()
                if record:
                    yield record
                    patience.renew()

    def _follow(self, run, url, tick):
        """One gateway's events, for as long as it can serve them."""
        path = "/v1/ticks" + ("" if tick is None else f"?from={tick}")
        with closing(self._connection.events(url, path, run)) as events:
            for record in events:
                status = None if record else self._connection.glance(BRIEF_STATUS, url=url)
                if status and why_no_tick(status, tick):
                    return
                is_wanted = record and (tick is not None or record["tick"] >= self.min_tick)
                if is_wanted:
                    tick = record["tick"] + 1
                yield record if is_wanted else None

    def cells(self, x, y, width, height, step=1, min_tick=0):
        """The tick, and a numpy record array of the window's active cells in it."""
        x, y, width, height = map(math.floor, (x, y, width, height))
        query = dict(x=x, y=y, width=width, height=height, step=step, min_tick=max(min_tick, self.min_tick))
        headers, body = self._request_from(query["min_tick"], f"/v1/cells?format=npy&{urlencode(query)}")
        return self._saw(int(headers["Tickgrid-Tick"])), array_in(body)

    def window(self, x=0, y=0, width=None, height=None, step=1, min_tick=0):
        """One tick of a window, by default the whole landscape, as an xarray Dataset.

        Inactive cells are zero, but a time of arrival is NaN where there is none.
        The arguments are in cells, and are rounded down. If the model is georeferenced, the coordinates x and y are in
        metres in the system of the attribute `crs`, with `column` and `row` beside them.
        """
        import xarray  # Slow to load, and needed only here.

        place = self._described()["place"]
        if not place and None in (width, height):
            raise ValueError("this model's grid has no edge, so a window needs a width and a height")
        x, y = math.floor(x), math.floor(y)
        width, height = math.floor(width or place["width"] - x), math.floor(height or place["height"] - y)
        tick, cells = self.cells(x, y, width, height, step, min_tick)
        model = self._described(cells.dtype.names[2:])
        columns, rows = np.arange(x, x + width, step), np.arange(y, y + height, step)

        where = ((cells["y"] - y) // step).astype(np.intp) * len(columns) + (cells["x"] - x) // step
        outlined = {layer["field"] for layer in model["layers"] if layer.get("outlined")}

        def variable(name, values, unit=""):
            dense = np.zeros((len(rows), len(columns)), values.dtype)
            dense.ravel()[where] = values
            return raster_of(dense, unit, bool(place), is_arrival=name in outlined and unit == "s")

        variables = {"active": variable("active", np.array(True))}
        for field in model["fields"]:
            variables[field["name"]] = variable(field["name"], cells[field["name"]], field["unit"])
        for layer in model["layers"]:
            if layer.get("at_tick_start"):
                variables[layer["field"]][2].update(moment_after(model, tick))
        coordinates = coordinates_on(place, columns, rows) if place else {"x": columns, "y": rows}
        return xarray.Dataset(variables, coordinates, self._attributes(model, tick))

    @staticmethod
    def _attributes(model, tick):
        attributes = {"model": model["model"], "tick": tick} | moment_after(model, tick + 1)
        if model["place"]:
            attributes["crs"] = model["place"]["crs"]
        return attributes

    def places(self):
        """The x and y of each of the scenario's named places, by its name."""
        return {place["name"]: (place["x"], place["y"]) for place in self._get("/v1/places")["places"]}

    def place(self, name, min_tick=0):
        """A named place's smoke in every tick so far, as an xarray Dataset. `arrival_s` is None until the fire comes."""
        query = dict(name=name, min_tick=max(min_tick, self.min_tick))
        history = json.loads(self._request_from(query["min_tick"], f"/v1/places?{urlencode(query)}")[1])
        self._saw(history["tick"])
        return table_of(history, self._described())

    def cell_at(self, easting, northing):
        """The x and y of a point that is given in the landscape's own coordinate system."""
        place = self._described()["place"]
        return (easting - place["west_m"]) / place["cell_m"], (place["north_m"] - northing) / place["cell_m"]

    def cell_at_lon_lat(self, longitude, latitude):
        """The x and y of a point that is given in degrees."""
        return cell_at_lon_lat(self._described()["place"], longitude, latitude)

    def send(self, document, key=None):
        """Adds a live input exactly once, however often it has to be repeated, and returns its tick.

        After any exception but Refused the input may still be added. Send it again with the exception's `key`.
        """
        key = str(uuid.uuid4() if key is None or key == "" else key)
        headers = {"Content-Type": "application/json", "Idempotency-Key": key}
        body = json.dumps(document, default=self._plain).encode()
        try:
            return self._saw(json.loads(self._connection.request("/v1/inputs", body, headers)[1])["tick"])
        except BaseException as error:
            error.key = key
            if isinstance(error, Unavailable):
                error.args = (f"{error}. The input may still be added, so send it again only with key={key!r}",)
            raise

    def inputs(self) -> list:
        """Every input that the run has acknowledged, each as {"tick": T, "input": {...}}."""
        headers, lines = self._connection.request("/v1/inputs")
        self._run_of_lines, self._lines = headers["Tickgrid-Run"], lines.splitlines()
        self._items = [json.loads(line) for line in self._lines]
        return list(self._items)

    def _line_shown_as(self, item: Any) -> Any:
        """The line that inputs() last gave in that place, or as that very item. It tells which of equal lines it is."""
        if isinstance(item, dict):
            place = next((n for n, shown in enumerate(self._items) if shown is item), None)
            if place is None or self._run_of_lines != self._connection.run or json.loads(self._lines[place]) != item:
                return item
        elif isinstance(item, (int, np.integer)) and not isinstance(item, bool) and 0 <= item < len(self._lines):
            place = int(item)
        else:
            return item
        line = json.loads(self._lines[place])
        return line | {"twin": self._items[:place].count(line)}

    def amend(self, drop: "int | str | dict | Iterable" = (), add: "dict | Iterable" = ()) -> dict:
        """Takes inputs back, or adds some in the past. Returns the status of the new run, once that has caught up.

        `drop` has items of inputs(), or their places in the list that it last gave. `add` has such items too, with
        a `tick` or a `time`. After Unavailable the amendment may stand, so look at inputs() before you repeat it.
        """
        drop, add = ([one] if isinstance(one, (dict, str, int, np.integer)) else list(one) for one in (drop, add))
        self._get("/v1/model")
        is_numbered = not all(isinstance(one, (dict, str)) for one in drop)
        old = (is_numbered and self._run_of_lines) or self._connection.run
        if old != self._connection.run:
            raise Refused(412, "the run has been amended since inputs() numbered its lines; call that again")
        lines = "".join(json.dumps(line, default=self._plain) + "\n" for line in add)
        body = json.dumps({"drop": list(map(self._line_shown_as, drop)), "add": lines}, default=self._plain).encode()
        headers = {"Content-Type": "application/json"} | naming(old)
        last_tick = json.loads(self._connection.request("/v1/amend", body, headers)[1])["last_tick"] or 0
        patience, reached = Patience(self._connection.patience_s), None
        while True:
            status = self._status("/v1/status", patience)
            if status["run"] not in (None, old) and status["current_tick"] is not None:
                if status["tick"] is not None and status["tick"] >= last_tick:
                    return status
                if reached != (reached := status["current_tick"]):
                    patience.renew()
            patience.pause(f"the amendment stands, but the new run has not caught up: {status['reason']}")

    # The wildfire model's inputs. Positions are in cells.

    def ignite(self, x, y, radius_m=0, key=None):
        return self.send({"kind": "ignite", "x": x, "y": y, "radius_m": radius_m}, key)

    def firebreak(self, line, width_m=10, key=None):
        return self.send({"kind": "firebreak", "line": line, "width_m": width_m}, key)

    def wind(self, speed_m_s, from_deg, key=None, **fading):
        """It fades into the forecast's, over `fade_s` if that is given, unless `hold` is true."""
        return self.send({"kind": "wind", "speed_m_s": speed_m_s, "from_deg": from_deg, **fading}, key)

    def lift_wind(self, key=None):
        return self.send({"kind": "lift_wind"}, key)

    def forecast(self, text, key=None, **moistures):
        """`text` is that of a weather file. Give any moistures that it lacks, as in mherb_pct=60."""
        return self.send({**moistures, "kind": "forecast", "text": text}, key)

    def observe(self, perimeter, key=None, **settings):
        """`perimeter` is GeoJSON, or a list of rings in cells. So is `within`, the area that was seen."""
        return self.send({**settings, "kind": "observed", "perimeter": perimeter}, key)

    def controls(self, key: "str | None" = None, **controls: object) -> int:
        """Either or both of spread_factors={102: 1.5} and burn_period=["08:00", "20:00"], from now on."""
        return self.send({**controls, "kind": "controls"}, key)
