import io
import json
import math
import uuid
from contextlib import closing
from urllib.parse import urlencode

import numpy as np

from .connection import BRIEF_STATUS, Connection, Patience, Refused, Unavailable
from .history import table_of
from .merged_stream import MergedStream
from .moment import moment_after
from .place import cell_at_lon_lat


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


class Run:
    """A run, reached through a list of gateways, or through one gateway and the others that it names.

    Every call is retried for up to `patience_s` while gateways are down or the run is recovering, and then raises
    Unavailable. No window is older than a tick that this object has already seen or changed, whichever gateway answers.
    `authority` is the cluster's authority.pem.
    """

    def __init__(self, urls="http://127.0.0.1:8700", token=None, authority=None, patience_s=60):
        self._connection = Connection(urls, token, authority, patience_s)
        self.min_tick = 0
        self._known_model = None

    def _get(self, path):
        return json.loads(self._connection.request(path)[1])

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

    def status(self):
        """From a gateway that hears a leader, if there is one."""
        return self._status("/v1/status", Patience(self._connection.patience_s))

    def _status(self, path, patience):
        status = json.loads(self._connection.request(path, patience=patience)[1])
        self._connection.learn_gateways(status)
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
        """
        tick, run, patience = start, None, Patience(self._connection.patience_s)
        while True:
            status = self._status(BRIEF_STATUS, patience)
            if status["run"] not in (None, run := run or status["run"]):
                raise Refused(409, "another run has taken this one's address; make a new Run to follow that")
            if tick is None and status["leader"] is not None and status["tick"] is not None:
                tick = max(self.min_tick, status["tick"])
            if tick is not None and status.get("origin"):
                tick = max(tick, status["origin"]["tick"] + 1)
            if tick is not None and tick > last_tick_in(status):
                return
            if not why_no_tick(status, tick):
                patience.renew()
            # A gateway that hears no leader can give old ticks, but does not know the latest. One that has
            # never heard any does not know its run.
            if status["run"] is not None and (tick is not None or status["leader"] is not None):
                for record in self._records(tick, patience):
                    tick = self._saw(record["tick"]) + 1
                    yield record
                    if tick > last_tick_in(status):
                        # A run that has finished may be gone by now.
                        status = self._connection.glance(BRIEF_STATUS) or status
                        if status["run"] not in (None, run) or tick > last_tick_in(status):
                            return
            self._connection.turn_to_next(patience, f"/v1/ticks: {why_no_tick(status, tick) or 'the stream broke'}")

    def _records(self, tick, patience):
        """The records from `tick`, or from the latest, for as long as some gateway gives them."""
        with closing(MergedStream(self._connection.urls, self._follow, tick)) as events:
            for record in events:
                patience.renew()
                if record:
                    yield record
                    patience.renew()

    def _follow(self, url, tick):
        """One gateway's events, for as long as it can serve them."""
        with closing(self._connection.events(url, "/v1/ticks" + ("" if tick is None else f"?from={tick}"))) as events:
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
        headers, body = self._connection.request(f"/v1/cells?format=npy&{urlencode(query)}")
        return self._saw(int(headers["Tickgrid-Tick"])), array_in(body)

    def window(self, x=0, y=0, width=None, height=None, step=1, min_tick=0):
        """One tick of a window, by default the whole landscape, as an xarray Dataset. Inactive cells are zero.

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

        variables = {"active": (("y", "x"), np.zeros((len(rows), len(columns)), bool))}
        where = ((cells["y"] - y) // step).astype(np.intp) * len(columns) + (cells["x"] - x) // step
        variables["active"][1].ravel()[where] = True
        for field in model["fields"]:
            values = np.zeros((len(rows), len(columns)), field["type"])
            values.ravel()[where] = cells[field["name"]]
            variables[field["name"]] = (("y", "x"), values, {"units": field["unit"]} if field["unit"] else {})
        for layer in model["layers"]:
            if layer.get("at_tick_start"):
                variables[layer["field"]][2].update(moment_after(model, tick))
        return xarray.Dataset(variables, self._coordinates(place, columns, rows), self._attributes(model, tick))

    @staticmethod
    def _coordinates(place, columns, rows):
        if not place:
            return {"x": columns, "y": rows}
        return {
            "x": ("x", place["west_m"] + (columns + 0.5) * place["cell_m"], {"units": "m"}),
            "y": ("y", place["north_m"] - (rows + 0.5) * place["cell_m"], {"units": "m"}),
            "column": ("x", columns),
            "row": ("y", rows),
        }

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
        history = self._get("/v1/places?" + urlencode(dict(name=name, min_tick=max(min_tick, self.min_tick))))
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
        body = json.dumps(document, default=lambda value: value.tolist()).encode()
        try:
            return self._saw(json.loads(self._connection.request("/v1/inputs", body, headers)[1])["tick"])
        except BaseException as error:
            error.key = key
            if isinstance(error, Unavailable):
                error.args = (f"{error}. The input may still be added, so send it again only with key={key!r}",)
            raise

    # The wildfire model's inputs. Positions are in cells.

    def ignite(self, x, y, radius_m=0, key=None):
        return self.send({"kind": "ignite", "x": x, "y": y, "radius_m": radius_m}, key)

    def firebreak(self, line, width_m=10, key=None):
        return self.send({"kind": "firebreak", "line": line, "width_m": width_m}, key)

    def wind(self, speed_m_s, from_deg, key=None):
        return self.send({"kind": "wind", "speed_m_s": speed_m_s, "from_deg": from_deg}, key)

    def lift_wind(self, key=None):
        return self.send({"kind": "lift_wind"}, key)

    def forecast(self, text, key=None, **moistures):
        """`text` is that of a weather file. Give any moistures that it lacks, as in mherb_pct=60."""
        return self.send({**moistures, "kind": "forecast", "text": text}, key)

    def observe(self, perimeter, key=None):
        """`perimeter` is GeoJSON, or a list of rings in cells."""
        return self.send({"kind": "observed", "perimeter": perimeter}, key)
