"""A client of a tickgrid run. README.md has examples."""

from .connection import Refused, Superseded, Unavailable
from .forecasts import ensemble, export, forecast, merge, send_weather
from .results import Results, open_results
from .run import Run

__all__ = [
    "Refused",
    "Results",
    "Run",
    "Superseded",
    "Unavailable",
    "ensemble",
    "export",
    "forecast",
    "merge",
    "open_results",
    "send_weather",
]
