"""A client of a tickgrid run. README.md has examples."""

from .connection import Refused, Unavailable
from .forecasts import ensemble, export, forecast, merge, send_weather
from .results import Results, open_results
from .run import Run

__all__ = [
    "Refused",
    "Results",
    "Run",
    "Unavailable",
    "ensemble",
    "export",
    "forecast",
    "merge",
    "open_results",
    "send_weather",
]
