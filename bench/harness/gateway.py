"""A client of a gateway's HTTP interface."""

import http.client
import json
import ssl
import time
from dataclasses import dataclass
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
    """The gateway answered with an error that trying again will not mend."""


@dataclass
class Gateway:
    url: str
    ca_file: Optional[str] = None
    token: Optional[str] = None
    patience_s: float = 120

    def tls(self):
        return ssl.create_default_context(cafile=self.ca_file) if self.url.startswith("https:") else None

    def credentials(self):
        return {"Authorization": f"Bearer {self.token}"} if self.token else {}

    def connect(self):
        address, tls = urlsplit(self.url).netloc, self.tls()
        if tls:
            return http.client.HTTPSConnection(address, timeout=self.patience_s, context=tls)
        return http.client.HTTPConnection(address, timeout=self.patience_s)

    def request(self, method, target, body=None, headers=None):
        """One attempt, whatever its outcome."""
        connection = self.connect()
        try:
            connection.request(method, target, body, {**self.credentials(), **(headers or {})})
            response = connection.getresponse()
            return Reply(response.status, response.headers, response.read())
        finally:
            connection.close()

    def insist(self, method, target, body=None, headers=None):
        """Tries until the gateway is there and has an answer."""
        deadline = time.monotonic() + self.patience_s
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
        return self.insist("GET", f"{path}?{urlencode(query)}" if query else path)

    def post(self, path, document=None, headers=None):
        body = None if document is None else json.dumps(document)
        return self.insist("POST", path, body, {"Content-Type": "application/json", **(headers or {})})

    def status(self):
        return self.get("/v1/status").json()

    def add_input(self, document, key):
        """The tick that the input was bound to."""
        return self.post("/v1/inputs", document, {"Idempotency-Key": key}).json()["tick"]

    def ticks(self, first=0, check=lambda: None):
        """Yields (arrival by time.monotonic(), record) for ever, reconnecting as needed.

        `check` is called before each attempt to connect, and may raise to give up.
        """
        heard = time.monotonic()
        while time.monotonic() < heard + self.patience_s:
            check()
            try:
                for arrival, data in self._events(f"/v1/ticks?from={first}"):
                    if data:
                        record = json.loads(data)
                        heard, first = arrival, record["tick"] + 1
                        yield arrival, record
                    elif arrival > heard + self.patience_s:
                        break
            except UNREACHABLE:
                pass
            time.sleep(0.005)
        raise TimeoutError(f"tick {first} did not come in {self.patience_s} s")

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
