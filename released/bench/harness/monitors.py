"""What a timing client records besides the ticks. Each run() works in a thread of its own, until `over` is set."""

import threading
import time
import uuid
from contextlib import suppress
from dataclasses import replace
from typing import Optional

from .documents import Document, SentInput
from .figures import LAST_STARTUP_TICK
from .gateway import UNREACHABLE, Gateway, Gateways, Refused

POLL_EVERY_S = 0.2
REQUEST_TIMEOUT_S = 1
# A hotspot input that covers nothing, so that the golden totals still hold.
INERT_INPUT = {"spot": {"rounds": 1, "keys": [[0, 1 << 20, 1 << 20, 0, 0]]}}
# Near the end every tick is sealed already, and an input would be refused.
TICKS_WITHOUT_INPUTS = 100
# An input may wait for a new leader, and its gateway gives up on that after 8 s.
INPUT_TIMEOUT_S = 10


class ProtectionMonitor:
    """Keeps each change in the number of unprotected shards, and in the generation, which a rollback raises."""

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self.changes: list[Document] = []

    def run(self, over: threading.Event) -> None:
        last = None
        while not over.wait(POLL_EVERY_S):
            with suppress(*UNREACHABLE):
                status = self._gateways.live(REQUEST_TIMEOUT_S).get("/v1/status", workers="false").json()
                seen = {"unprotected_shards": status.get("unprotected_shards", 0), "generation": status["generation"]}
                if status["tick"] is not None and seen != last:
                    self.changes.append({"unix_s": round(time.time(), 3), "tick": status["tick"], **seen})
                    last = seen


class InputSender:
    """Sends an input at regular times, whether or not the one before has been answered."""

    def __init__(
        self,
        gateways: Gateways,
        ticks: list[Document],
        last_tick: int,
        every_s: Optional[float],
        body: Document = INERT_INPUT,
    ) -> None:
        """`ticks` is the list to which the timing client appends."""
        self._gateways, self._ticks, self._last_tick, self._every_s = gateways, ticks, last_tick, every_s
        self._body = body
        self.inputs: list[SentInput] = []

    def run(self, over: threading.Event) -> None:
        while self._every_s and not over.wait(self._every_s):
            if self._ticks and LAST_STARTUP_TICK < self._ticks[-1]["tick"] < self._last_tick - TICKS_WITHOUT_INPUTS:
                self.inputs.append([time.time(), None])
                threading.Thread(target=self._send, args=[self.inputs[-1], over], daemon=True).start()

    def _send(self, entry: SentInput, over: threading.Event) -> None:
        """Another gateway gets the input too, under the same key, as soon as it is ahead of those that have it."""
        key = uuid.uuid4().hex
        asked: set[str] = set()

        def send_to(gateway: Gateway) -> None:
            with suppress(*UNREACHABLE, Refused):
                entry[1] = replace(gateway, timeout_s=INPUT_TIMEOUT_S).add_input(self._body, key)
            asked.remove(gateway.url)

        while entry[1] is None:
            if (gateway := self._gateways.live()).url not in asked:
                asked.add(gateway.url)
                threading.Thread(target=send_to, args=[gateway], daemon=True).start()
            if over.wait(POLL_EVERY_S):
                return
