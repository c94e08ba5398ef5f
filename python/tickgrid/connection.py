"""Requests to a run's gateways, repeated until one of them answers."""

import http.client
import json
import ssl
import time
import urllib.error
import urllib.request

BROKEN = (OSError, http.client.HTTPException)
# A gateway holds a query for at most two minutes, and sends something on a quiet stream far more often.
SILENCE_S = 130


class Refused(Exception):
    """The request is wrong, so repeating it would not help."""

    def __init__(self, status, detail):
        super().__init__(f"{status}: {detail}")
        self.status, self.detail = status, detail


class Unavailable(TimeoutError):
    """No gateway could answer in time."""


def detail_of(error):
    try:
        return json.load(error)["detail"]
    except (ValueError, LookupError, TypeError, *BROKEN):
        return error.reason


class Connection:
    def __init__(self, urls, token, authority, patience_s):
        self.urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.tls = ssl.create_default_context(cafile=authority)
        self.patience_s = patience_s

    def request(self, path, body=None, headers=None):
        """The headers and the body of the answer. It is a POST if there is a `body`."""
        return self._insist(path, body, headers or {}, lambda answer: (answer.headers, answer.read()))

    def events(self, path):
        """Yields the data of each server-sent event, until the stream ends or breaks."""
        with self._insist(path, None, {}, lambda answer: answer) as stream:
            try:
                for line in stream:
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        yield json.loads(line[5:])
            except BROKEN:
                self._turn_to_next()

    def _turn_to_next(self):
        self.urls.append(self.urls.pop(0))

    def _insist(self, path, body, headers, read):
        deadline, pause_s = time.monotonic() + self.patience_s, 0.05
        while True:
            request = urllib.request.Request(self.urls[0] + path, body, self.headers | headers)
            try:
                timeout_s = min(SILENCE_S, self.patience_s / len(self.urls))
                return read(urllib.request.urlopen(request, timeout=timeout_s, context=self.tls))
            except urllib.error.HTTPError as error:
                obstacle = detail_of(error)
                if error.code < 500 and error.code != 429:
                    raise Refused(error.code, obstacle) from None
            except BROKEN as error:
                if isinstance(getattr(error, "reason", None), ssl.SSLCertVerificationError):
                    raise
                obstacle = error
            if time.monotonic() + pause_s > deadline:
                raise Unavailable(f"{request.full_url}: {obstacle}")
            self._turn_to_next()
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, 1)
