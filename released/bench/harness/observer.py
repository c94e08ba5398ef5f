"""Watches one run. The calling thread does nothing but read and time the tick stream."""

import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .faults import FaultInjector
from .local import victim
from .monitors import InputSender, ProtectionMonitor
from .usage import Usage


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
    def __init__(self, cluster, gateways, last_tick, events, input_every_s, faults, site):
        """An event is {"action": "kill", "scale" or "drain", "subject", "tick"}."""
        self.cluster = cluster
        self.ticks = []
        self.events = []
        self.sender = InputSender(gateways, self.ticks, last_tick, input_every_s)
        self.injector = FaultInjector(faults, site, gateways, self.ticks)
        self.protection = ProtectionMonitor(gateways)
        self.usage = Usage()
        self.joined_at_tick = -1
        self._planned = events
        self._gateways, self._last_tick = gateways, last_tick
        self._over = threading.Event()

    def follow(self):
        sys.setswitchinterval(0.0002)
        unix_offset_s = time.time() - time.monotonic()
        with ThreadPoolExecutor(5 + len(self._planned)) as pool:
            chores = [pool.submit(each.run, self._over) for each in (self.sender, self.injector, self.protection)]
            chores.append(pool.submit(self._sample))
            try:
                for at_s, record in self._gateways.ticks(check=self.cluster.check):
                    if not self.ticks:
                        chores.append(pool.submit(self._note_joining))
                    self.ticks.append({**record, "at_s": at_s, "unix_s": at_s + unix_offset_s})
                    chores += [pool.submit(self._act, each) for each in self._planned if each["tick"] == record["tick"]]
                    if record["tick"] >= self._last_tick:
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
