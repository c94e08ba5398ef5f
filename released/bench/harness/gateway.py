"""A client of a gateway's HTTP interface."""

import http.client
import json
import queue
import ssl
import threading
import time
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from typing import Optional
from urllib.parse import urlencode, urlsplit

UNREACHABLE = (OSError, http.client.HTTPException)


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self):
        return json.loads(self.body)


class Refused(Exception):
    """The gateway answered with an error that trying again will not fix."""


@dataclass
class Gateway:
    url: str
    ca_file: Optional[str] = None
    token: Optional[str] = None
    timeout_s: float = 120

    def tls(self):
        return ssl.create_default_context(cafile=self.ca_file) if self.url.startswith("https:") else None

    def credentials(self):
        return {"Authorization": f"Bearer {self.token}"} if self.token else {}

    def connect(self):
        address, tls = urlsplit(self.url).netloc, self.tls()
        if tls:
            return http.client.HTTPSConnection(address, timeout=self.timeout_s, context=tls)
        return http.client.HTTPConnection(address, timeout=self.timeout_s)

    def request(self, method, target, body=None, headers=None):
        """One attempt, whatever its outcome."""
        connection = self.connect()
        try:
            connection.request(method, target, body, {**self.credentials(), **(headers or {})})
            response = connection.getresponse()
            return Reply(response.status, response.headers, response.read())
        finally:
            connection.close()

    def request_with_retries(self, method, target, body=None, headers=None):
        """Tries until the gateway is there and has an answer."""
        deadline = time.monotonic() + self.timeout_s
        while time.monotonic() < deadline:
            try:
                reply = self.request(method, target, body, headers)
            except UNREACHABLE as error:
                obstacle = error
            else:
                if reply.status < 300:
                    return reply
                obstacle = f"{reply.status} {reply.body[:500]}"
                if reply.status != 503:
                    raise Refused(f"{method} {target}: {obstacle}")
            time.sleep(0.05)
        raise TimeoutError(f"{method} {target}: {obstacle}")

    def get(self, path, **query):
        return self.request_with_retries("GET", f"{path}?{urlencode(query)}" if query else path)

    def post(self, path, document=None, headers=None):
        body = None if document is None else json.dumps(document)
        return self.request_with_retries("POST", path, body, {"Content-Type": "application/json", **(headers or {})})

    def status(self):
        return self.get("/v1/status").json()

    def add_input(self, document, key):
        """The tick that the input was bound to."""
        return self.post("/v1/inputs", document, {"Idempotency-Key": key}).json()["tick"]

    def ticks(self, first=0, check=lambda: None, replays=False):
        """Yields (arrival by time.monotonic(), record) for ever, reconnecting as needed.

        `check` is called before each attempt to connect, and may raise to give up.
        """
        heard = time.monotonic()
        while time.monotonic() < heard + self.timeout_s:
            check()
            try:
                for arrival, data in self._events(f"/v1/ticks?from={first}&replays={str(replays).lower()}"):
                    if data:
                        record = json.loads(data)
                        heard, first = arrival, record["tick"] + 1
                        yield arrival, record
                    elif arrival > heard + self.timeout_s:
                        break
            except UNREACHABLE:
                pass
            time.sleep(0.005)
        raise TimeoutError(f"tick {first} did not come in {self.timeout_s} s")

    def _events(self, target):
        """Yields (arrival, data) for each line of a stream, with None for a line that holds no data."""
        connection = self.connect()
        try:
            connection.request("GET", target, headers=self.credentials())
            response = connection.getresponse()
            if response.status == 503:
                return
            if response.status != 200:
                raise Refused(f"GET {target}: {response.status} {response.read()[:500]}")
            for line in response:
                yield time.monotonic(), line[5:] if line.startswith(b"data:") and line.endswith(b"\n") else None
        finally:
            connection.close()


class Gateways:
    """All of a cluster's gateways. The first two are followed at once, so that losing one delays no tick."""

    def __init__(self, each):
        self.each = list(each)
        self._latest_ticks = [-1] * len(self.each[:2])

    def live(self, timeout_s=None):
        """The one whose stream is furthest ahead. One that is dead, frozen or cut off falls behind within a tick."""
        latest = self._latest_ticks.copy()  # Other threads write to the list.
        gateway = self.each[latest.index(max(latest))]
        return replace(gateway, timeout_s=timeout_s or gateway.timeout_s)

    def ticks(self, check=lambda: None):
        """As Gateway.ticks() from tick 0, with each tick from whichever gateway sends it first."""
        arrivals, over = queue.SimpleQueue(), threading.Event()

        def check_still_wanted():
            if over.is_set():
                raise InterruptedError
            check()

        def follow(index):
            try:
                for arrival, record in self.each[index].ticks(check=check_still_wanted):
                    if over.is_set():
                        return
                    self._latest_ticks[index] = record["tick"]
                    arrivals.put((index, arrival, record))
            except Exception as error:
                arrivals.put((index, None, error))

        following = len(self._latest_ticks)
        for index in range(following):
            threading.Thread(target=follow, args=[index], daemon=True).start()
        # Streams are merged by their records' places, so a gateway that skips or repeats a tick is not covered up.
        received, passed_on = [0] * following, 0
        try:
            while True:
                index, arrival, record = arrivals.get()
                if arrival is None:
                    following -= 1
                    if not following or not isinstance(record, TimeoutError):
                        raise record
                    continue
                received[index] += 1
                if received[index] > passed_on:
                    passed_on += 1
                    yield arrival, record
        finally:
            over.set()


def leads_etcd(address, tls=None):
    """Whether the member of etcd whose metrics are at this address says that it is the leader."""
    options = {"context": tls} if tls else {}
    connection = (http.client.HTTPSConnection if tls else http.client.HTTPConnection)(address, timeout=1, **options)
    with suppress(*UNREACHABLE), closing(connection):
        connection.request("GET", "/metrics")
        return b"\netcd_server_is_leader 1\n" in connection.getresponse().read()
    return False
