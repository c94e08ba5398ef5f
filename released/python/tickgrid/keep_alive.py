"""Keeps connections open between requests, which urllib does not. Each new one costs a round trip, and two with TLS."""

import collections
import http.client
import io
import os
import socket
import time
import urllib.error
import urllib.request
import urllib.response
from collections.abc import Callable
from typing import Any

MOST_IDLE = 4
# A firewall forgets a quiet connection in silence, and a request on it would wait for its whole timeout.
LONGEST_IDLE_S = 10


class KeepAlive(urllib.request.HTTPHandler, urllib.request.HTTPSHandler):
    """Only for a GET whose answer is read whole. Any other request has a connection of its own, as urllib makes it."""

    def __init__(self, **tls: Any) -> None:
        urllib.request.HTTPSHandler.__init__(self, **tls)
        self._idle: dict[tuple, collections.deque] = collections.defaultdict(lambda: collections.deque([], MOST_IDLE))

    def do_open(self, http_class: Callable[..., Any], req: urllib.request.Request, **how: Any) -> Any:
        is_direct = req.full_url.lower().startswith(f"{req.type}://{req.host}/".lower())
        if req.data is not None or not is_direct or req.get_header("Accept") == "text/event-stream":
            return super().do_open(http_class, req, **how)
        # A forked process must not read its parent's answers.
        idle = self._idle[os.getpid(), req.type, req.host]
        try:
            kept, since = idle.pop()
            if 0 <= time.time() - since < LONGEST_IDLE_S:  # The monotonic clock stands still while a laptop sleeps.
                kept.sock.settimeout(req.timeout)
                return self._exchange(kept, req, idle)
            kept.close()
        except socket.timeout:
            raise
        except (IndexError, OSError):
            pass  # None was idle, or the gateway has closed it since.
        try:
            return self._exchange(http_class(req.host, timeout=req.timeout, **how), req, idle)
        except OSError as error:
            raise urllib.error.URLError(error) from None

    @staticmethod
    def _exchange(connection: http.client.HTTPConnection, req: urllib.request.Request, idle: collections.deque) -> Any:
        try:
            connection.request("GET", req.selector, headers=dict(req.header_items()))
            answer = connection.getresponse()
            whole = urllib.response.addinfourl(io.BytesIO(answer.read()), answer.headers, req.full_url, answer.status)
        except BaseException:
            connection.close()
            raise
        if not answer.will_close:
            idle.append((connection, time.time()))
        setattr(whole, "msg", answer.reason)
        return whole
