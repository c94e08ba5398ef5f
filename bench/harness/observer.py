"""Watches one run. The calling thread does nothing but read and time the tick stream."""

import os
import signal
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from .figures import LAST_STARTUP_TICK
from .local import victim
from .usage import Usage

# A hotspot input that covers nothing, so that the golden totals still hold.
INERT_INPUT = {"spot": {"rounds": 1, "keys": [[0, 1 << 20, 1 << 20, 0, 0]]}}


class RemoteCluster:
    """A cluster that somebody else runs, of which only the gateway can be seen."""

    def __init__(self, gateway):
        self.gateway = gateway

    def check(self):
        pass

    def processes(self):
        return []

    def stop(self):
        pass


class Observer:
    def __init__(self, cluster, events, input_every_s):
        """An event is {"action": "kill", "scale" or "drain", "subject", "tick"}."""
        self.cluster = cluster
        self.ticks = []
        self.events = []
        self.inputs = []
        self.usage = Usage()
        self.joined_at_tick = -1
        self._planned = events
        self._input_every_s = input_every_s
        self._over = threading.Event()

    def follow(self, last_tick):
        sys.setswitchinterval(0.0002)
        with ThreadPoolExecutor(3 + len(self._planned)) as pool:
            chores = [pool.submit(self._sample), pool.submit(self._send_inputs, last_tick)]
            try:
                for at_s, record in self.cluster.gateway.ticks(check=self.cluster.check):
                    if not self.ticks:
                        chores.append(pool.submit(self._note_joining))
                    self.ticks.append({**record, "at_s": at_s})
                    chores += [pool.submit(self._act, each) for each in self._planned if each["tick"] == record["tick"]]
                    if record["tick"] >= last_tick:
                        break
            finally:
                self._over.set()
        for chore in chores:
            chore.result()
        self.usage.sample(self.cluster.processes())

    def live_ticks(self):
        """Those published while we listened. Older ones arrive in a burst, and their times mean nothing."""
        return [tick for tick in self.ticks if tick["tick"] >= self.joined_at_tick]

    def _note_joining(self):
        self.joined_at_tick = self.cluster.gateway.status()["tick"] or 0

    def _sample(self):
        while not self._over.wait(0.5):
            self.usage.sample(self.cluster.processes())

    def _send_inputs(self, last_tick):
        while self._input_every_s and not self._over.wait(self._input_every_s):
            # Near the end every tick is sealed already, and an input would be refused.
            if self.ticks and LAST_STARTUP_TICK < self.ticks[-1]["tick"] < last_tick - 100:
                sent_s = time.monotonic()
                self.inputs.append((sent_s, self.cluster.gateway.add_input(INERT_INPUT, uuid.uuid4().hex)))

    def _act(self, event):
        action, subject = event["action"], event["subject"]
        target = victim(self.cluster, subject) if action == "kill" else None
        self.events.append({**event, "at_s": time.monotonic()})
        if action == "kill":
            os.kill(target["pid"], signal.SIGKILL)
        elif action == "scale":
            self.cluster.scale(int(subject))
        else:
            self.cluster.gateway.post(f"/v1/workers/{subject}/drain")
