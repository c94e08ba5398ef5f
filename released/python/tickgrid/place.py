"""From longitude and latitude to cells, by the square mesh of points in a model's `place`."""

import math

import numpy as np

HIGHEST_DEGREE = 5


def flattened(lon_lat, middle):
    """The stereographic projection about `middle`, which has no seam at longitude 180 or at a pole."""
    (lon, lat), middle_lat = np.radians(lon_lat - [middle[0], 0]).T, math.radians(middle[1])
    outwards = np.cos(lat) * np.cos(lon)
    north = math.cos(middle_lat) * np.sin(lat) - math.sin(middle_lat) * outwards
    up = math.sin(middle_lat) * np.sin(lat) + math.cos(middle_lat) * outwards
    return np.c_[np.cos(lat) * np.sin(lon), north] / np.maximum(1 + up, 1e-9)[:, None]


def fitted(points, targets, degree):
    """Each point under the polynomial that best takes all but the last of them to their targets."""
    x, y = points.T
    terms = np.array([x**i * y**j for i in range(degree + 1) for j in range(degree + 1 - i)]).T
    return terms @ np.linalg.lstsq(terms[:-1], targets, rcond=None)[0]


def cell_at_lon_lat(place, longitude, latitude):
    if not place or len(place["lon_lat"]) < 4:
        raise ValueError("this model does not say where on the Earth its grid lies")
    side = math.isqrt(len(place["lon_lat"]))
    points = np.array([*place["lon_lat"], (longitude, latitude)], float)
    # The landscape spans -1 to 1 on each axis, whatever its shape. A plane brings the points near there.
    square = np.mgrid[-1 : 1 : side * 1j, -1 : 1 : side * 1j][::-1].reshape(2, -1).T
    rough = fitted(flattened(points, points[side * side // 2]), square, 1)
    if not (abs(latitude) <= 90 and np.abs(rough[-1]).max() <= 3):
        raise ValueError(f"longitude {longitude}, latitude {latitude} is far outside the landscape")
    x, y = (fitted(rough, square, min(side - 1, HIGHEST_DEGREE))[-1] + 1) / 2
    return float(x * place["width"]), float(y * place["height"])
