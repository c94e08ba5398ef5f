import functools
import io
import itertools
import json
import math
import uuid
from contextlib import closing
from urllib.parse import urlencode

import numpy as np

from .connection import Connection


class Run:
    """A run, reached through its gateways. Given one URL, it asks that gateway for the others. Given a list, it uses those.

    Every call is retried for up to `timeout_s` while gateways are down or the run is recovering, and then raises
    Unavailable. No window is older than a tick that this object has already seen or changed, whichever gateway answers.
    `authority` is the cluster's authority.pem.
    """

    def __init__(self, urls="http://127.0.0.1:8700", token=None, authority=None, timeout_s=60):
        self._connection = Connection(urls, token, authority, timeout_s)
        self.min_tick = 0

    def _get(self, path):
        return json.loads(self._connection.request(path)[1])

    def _saw(self, tick):
        self.min_tick = max(self.min_tick, tick)
        return tick

    @functools.cached_property
    def model(self):
        """The model's fields, their units, and where its grid lies."""
        return self._get("/v1/model")

    def status(self):
        return self._get("/v1/status")

    def ticks(self, start=None):
        """Yields each tick's record once and in order, from `start` or else the latest, until the run's last.

        It follows two gateways at once, so that losing one delays no tick.
        """
        tick = start if start is not None else max(self.min_tick, self.status()["tick"] or 0)
        with closing(self._connection.ticks(tick)) as records:
            for record in itertools.islice(records, max(0, self.model["ticks"] - tick)):
                self._saw(record["tick"])
                yield record

    def cells(self, x, y, width, height, step=1, min_tick=0):
        """The tick, and a numpy record array of the window's active cells in it."""
        query = dict(x=x, y=y, width=width, height=height, step=step, min_tick=max(min_tick, self.min_tick))
        headers, body = self._connection.request(f"/v1/cells?format=npy&{urlencode(query)}")
        return self._saw(int(headers["Tickgrid-Tick"])), np.load(io.BytesIO(body))

    def window(self, x=0, y=0, width=None, height=None, step=1, min_tick=0):
        """One tick of a window, by default the whole landscape, as an xarray Dataset. Inactive cells are zero.

        The arguments are in cells. If the model is georeferenced, the coordinates x and y are in metres in the system
        of the attribute `crs`, with `column` and `row` beside them.
        """
        import xarray  # Slow to load, and needed only here.

        place = self.model["place"]
        if not place and None in (width, height):
            raise ValueError("this model's grid has no edge, so a window needs a width and a height")
        width, height = width or place["width"] - x, height or place["height"] - y
        tick, cells = self.cells(x, y, width, height, step, min_tick)
        columns, rows = np.arange(x, x + width, step), np.arange(y, y + height, step)

        variables = {"active": (("y", "x"), np.zeros((len(rows), len(columns)), bool))}
        where = (cells["y"] - y) // step, (cells["x"] - x) // step
        variables["active"][1][where] = True
        for field in self.model["fields"]:
            values = np.zeros((len(rows), len(columns)), field["type"])
            values[where] = cells[field["name"]]
            variables[field["name"]] = (("y", "x"), values, {"units": field["unit"]} if field["unit"] else {})
        return xarray.Dataset(variables, self._coordinates(columns, rows), self._attributes(tick))

    def _coordinates(self, columns, rows):
        place = self.model["place"]
        if not place:
            return {"x": columns, "y": rows}
        return {
            "x": ("x", place["west_m"] + (columns + 0.5) * place["cell_m"], {"units": "m"}),
            "y": ("y", place["north_m"] - (rows + 0.5) * place["cell_m"], {"units": "m"}),
            "column": ("x", columns),
            "row": ("y", rows),
        }

    def _attributes(self, tick):
        attributes = {"model": self.model["model"], "tick": tick}
        if self.model["tick_s"]:
            attributes["time_s"] = (tick + 1) * self.model["tick_s"]
        if self.model["place"]:
            attributes["crs"] = self.model["place"]["crs"]
        return attributes

    def cell_at(self, easting, northing):
        """The x and y of a point that is given in the landscape's own coordinate system."""
        place = self.model["place"]
        return (easting - place["west_m"]) / place["cell_m"], (place["north_m"] - northing) / place["cell_m"]

    def cell_at_lon_lat(self, longitude, latitude):
        """The x and y of a point that is given in degrees."""
        place = self.model["place"]
        side = math.isqrt(len(place["lon_lat"]))
        cells = np.mgrid[: 1 : side * 1j, : 1 : side * 1j][::-1].reshape(2, -1).T * (place["width"], place["height"])
        offsets = np.array(place["lon_lat"]) - (longitude, latitude)
        # Fit an affine map from degrees to cells through the nearest points of the model's mesh.
        near = np.argsort(np.hypot(*offsets.T))[:9]
        plane = np.linalg.lstsq(np.c_[np.ones(len(near)), offsets[near]], cells[near], rcond=None)[0]
        return tuple(map(float, plane[0]))

    def send(self, document, key=None):
        """Adds a live input exactly once, however often the request is retried, and returns its tick."""
        headers = {"Content-Type": "application/json", "Idempotency-Key": key or str(uuid.uuid4())}
        body = json.dumps(document, default=lambda value: value.tolist()).encode()
        return self._saw(json.loads(self._connection.request("/v1/inputs", body, headers)[1])["tick"])

    # The wildfire model's inputs. Positions are in cells.

    def ignite(self, x, y, radius_m=0):
        return self.send({"kind": "ignite", "x": x, "y": y, "radius_m": radius_m})

    def firebreak(self, line, width_m=10):
        return self.send({"kind": "firebreak", "line": line, "width_m": width_m})

    def wind(self, speed_m_s, from_deg):
        return self.send({"kind": "wind", "speed_m_s": speed_m_s, "from_deg": from_deg})
