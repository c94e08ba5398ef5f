"""Sends requests to a run's gateways with retries and failover, and merges the tick streams of two gateways."""

import collections
import http.client
import json
import queue
import re
import socket
import ssl
import threading
import time
from contextlib import closing, suppress
from urllib.parse import urlsplit

BROKEN = (OSError, http.client.HTTPException)
BRIEF_STATUS = "/v1/status?workers=false"
# Both the time between probes of a gateway and the time that each may take.
PROBE_INTERVAL_S = 0.2
# A gateway sends something on a quiet stream every 2 s, unless it is waiting for a store.
STREAM_SILENCE_S = 15
STREAMS_FOLLOWED = 2
MOST_UNREAD_RECORDS = 1024
LEAST_PAUSE_S, MOST_PAUSE_S = 0.05, 1


class Refused(Exception):
    """The request is invalid, so retrying it would not help."""

    def __init__(self, status, detail):
        super().__init__(f"{status}: {detail}")
        self.status, self.detail = status, detail


class Unavailable(TimeoutError):
    """No gateway could answer in time."""


def detail_of(response):
    try:
        return json.load(response)["detail"]
    except (ValueError, LookupError, TypeError, *BROKEN):
        return response.reason


def is_transient(error):
    """Whether another attempt, or another gateway, might succeed."""
    return isinstance(error, BROKEN) and not isinstance(error, ssl.SSLCertVerificationError)


def pause_after(failures):
    return min(LEAST_PAUSE_S * (2 ** min(failures, 10) - 1), MOST_PAUSE_S)


def authorization(token):
    """The header for a token, which may end with its file's newline. No error may quote the token: it is a secret."""
    if not (token := (token or "").strip()):
        return {}
    if not re.fullmatch(r"[!-~]+", token):
        raise ValueError("the token holds spaces or characters that no token has; give the contents of a token file")
    return {"Authorization": f"Bearer {token}"}


class Exchange:
    """One request to one gateway, which another thread may cancel."""

    def __init__(self, url, tls, timeout_s):
        parts = urlsplit(url)
        self._prefix, self._socket, self._is_cancelled = parts.path, None, False
        if parts.scheme == "https":
            self._connection = http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=tls)
        else:
            self._connection = http.client.HTTPConnection(parts.netloc, timeout=timeout_s)

    def send(self, path, body, headers):
        """Returns the response, or raises if it is not a success. The request is a POST if there is a `body`."""
        self._connection.connect()
        self._socket = self._connection.sock
        if self._is_cancelled:
            raise ConnectionAbortedError
        self._connection.request("GET" if body is None else "POST", self._prefix + path, body, headers)
        response = self._connection.getresponse()
        if response.status >= 500 or response.status == 429:
            raise ConnectionError(detail_of(response))
        if response.status != 200:
            raise Refused(response.status, detail_of(response))
        return response

    def cancel(self):
        self._is_cancelled = True
        if self._socket:
            with suppress(OSError):
                # SSLSocket.shutdown() would also discard the TLS state, which the other thread is using.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self):
        self._connection.close()


class Connection:
    def __init__(self, urls, token, authority, timeout_s):
        self._discovers = isinstance(urls, str)
        # The gateway that answered last is first.
        self.urls = list(dict.fromkeys(url.rstrip("/") for url in ([urls] if self._discovers else urls)))
        if not self.urls or any(urlsplit(url).scheme not in ("http", "https") for url in self.urls):
            raise ValueError("give the URL of a gateway, such as http://127.0.0.1:8700, or a list of them")
        self._headers = authorization(token)
        self._tls = ssl.create_default_context(cafile=authority)
        self.timeout_s = timeout_s

    def request(self, path, body=None, headers=None):
        """Returns the answer's headers and body. The request must be safe to retry, and is a POST if it has a `body`."""
        self._discover()
        return self._request_with_failover(path, body, headers or {})

    def ticks(self, first):
        """Yields each record from tick `first` on, once and in order, from whichever gateway sends it first."""
        self._discover()
        with closing(MergedStream(self, first)) as stream:
            while True:
                yield stream.take()

    def open(self, url, timeout_s):
        return Exchange(url, self._tls, timeout_s)

    def send(self, exchange, path, body=None, headers=None):
        return exchange.send(path, body, self._headers | (headers or {}))

    def _discover(self):
        if self._discovers:
            others = json.loads(self._request_with_failover(BRIEF_STATUS, None, {})[1]).get("other_gateways", [])
            self.urls, self._discovers = list(dict.fromkeys([*self.urls, *others])), False

    def _request_with_failover(self, path, body, headers):
        """A valid answer may take minutes, so no timeout can tell a slow request from a dead gateway.

        While a request waits, its gateway is therefore probed with a cheap one. If the request fails or a probe goes
        unanswered, the next gateway gets the request as well, and the first answer counts.
        """
        deadline, outcomes, pending = time.monotonic() + self.timeout_s, queue.SimpleQueue(), {}
        unasked, failures = collections.deque(self.urls), collections.Counter()

        def attempt(url, exchange, after_s):
            time.sleep(after_s)
            try:
                with closing(exchange):
                    response = self.send(exchange, path, body, headers)
                    outcomes.put((url, (response.headers, response.read())))
            except Exception as error:
                outcomes.put((url, error))

        turn_to_next, outcome = True, "no answer"
        try:
            while (left_s := deadline - time.monotonic()) > 0:
                if turn_to_next:
                    latest = unasked.popleft()
                    pending[latest] = self.open(latest, left_s)
                    arguments = [latest, pending[latest], pause_after(failures[latest])]
                    threading.Thread(target=attempt, args=arguments, daemon=True).start()
                try:
                    url, outcome = outcomes.get(timeout=min(PROBE_INTERVAL_S, left_s))
                except queue.Empty:
                    turn_to_next = unasked and not self._answers_probe(latest) and outcomes.empty()
                    continue
                del pending[url]
                if not isinstance(outcome, Exception):
                    self.urls = sorted(self.urls, key=url.__ne__)
                    return outcome
                if not is_transient(outcome):
                    raise outcome
                failures[url] += 1
                unasked.append(url)
                turn_to_next = url == latest
            raise Unavailable(f"{path} at {' or '.join(self.urls)}: {outcome}")
        finally:
            for exchange in pending.values():
                exchange.cancel()

    def _answers_probe(self, url):
        with suppress(*BROKEN, Refused), closing(self.open(url, PROBE_INTERVAL_S)) as exchange:
            return bool(self.send(exchange, BRIEF_STATUS).read())
        return False


class MergedStream:
    """Merges the tick streams of several gateways.

    Each thread follows one gateway. When that gateway fails, the thread switches to one that no other thread follows.
    A stream never begins after the next tick that is wanted, and has no gaps. So it is enough to keep the record of
    that tick, and to drop all others.
    """

    def __init__(self, connection, first):
        self._connection = connection
        self._unfollowed = collections.deque(connection.urls)
        self._changed = threading.Condition()
        self._wanted, self._unread, self._exchanges, self._closed = first, collections.deque(), set(), False
        self._heard_at, self._last_error = time.monotonic(), "no answer"
        self._fatal_error = None
        for _ in connection.urls[:STREAMS_FOLLOWED]:
            threading.Thread(target=self._follow_in_turn, daemon=True).start()

    def take(self):
        with self._changed:
            began = time.monotonic()
            while not self._unread:
                if self._fatal_error:
                    raise self._fatal_error
                if (left_s := max(began, self._heard_at) + self._connection.timeout_s - time.monotonic()) <= 0:
                    raise Unavailable(
                        f"tick {self._wanted} from {' or '.join(self._connection.urls)}: {self._last_error}"
                    )
                self._changed.wait(left_s)
            self._changed.notify_all()
            return self._unread.popleft()

    def close(self):
        with self._changed:
            self._closed = True
            self._changed.notify_all()
            for exchange in self._exchanges:
                exchange.cancel()

    def _follow_in_turn(self):
        failures = 0
        while True:
            with self._changed:
                if self._closed:
                    return
                url = self._unfollowed.popleft()
                exchange = self._connection.open(url, STREAM_SILENCE_S)
                self._exchanges.add(exchange)
            try:
                with closing(exchange):
                    for line in self._connection.send(exchange, f"/v1/ticks?from={self._wanted}"):
                        self._offer(line)
                        failures = 0
            except Exception as error:
                self._last_error = error
                self._fatal_error = self._fatal_error if is_transient(error) else error
            failures += 1
            with self._changed:
                self._exchanges.remove(exchange)
                self._unfollowed.append(url)
                self._changed.notify_all()
                self._changed.wait_for(lambda: self._closed, pause_after(failures))

    def _offer(self, line):
        record = json.loads(line[5:]) if line.startswith(b"data:") and line.endswith(b"\n") else None
        with self._changed:
            self._changed.wait_for(lambda: self._closed or len(self._unread) < MOST_UNREAD_RECORDS)
            self._heard_at = time.monotonic()
            if record and record["tick"] == self._wanted:
                self._unread.append(record)
                self._wanted += 1
                self._changed.notify_all()
