"""The type of what a gateway answers, and of what the tools record."""

from typing import Any

# A JSON object, such as a tick's record, the status or a run's figures.
Document = dict[str, Any]
# [Unix time of sending, the tick that the input was bound to or None]
SentInput = list[Any]
