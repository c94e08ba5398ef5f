"""A client of a tickgrid run. README.md has examples."""

from .connection import Refused, Unavailable
from .run import Run

__all__ = ["Refused", "Run", "Unavailable"]
