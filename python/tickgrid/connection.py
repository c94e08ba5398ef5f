"""Requests to a run's gateways, repeated until one of them answers."""

import http.client
import io
import ipaddress
import json
import queue
import re
import ssl
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import warnings
from contextlib import suppress
from typing import Any

from .keep_alive import KeepAlive

BROKEN = (OSError, http.client.HTTPException)
# A gateway holds a query for at most two minutes, and sends something on a quiet stream every 2 s.
SILENCE_S = 130
STREAM_SILENCE_S = 5
LEAST_TRY_S = 1
BRIEF_STATUS = "/v1/status?workers=false"
# Both the time between probes of a gateway and the time that the first may take.
PROBE_INTERVAL_S = 0.2
# These refuse the request itself. The others, such as 401, are the word of one gateway alone.
VERDICTS = (400, 409, 413)
OTHER_RUN = 412
# Before it sends more than this, the client makes sure that its token will do.
LARGE_BODY_BYTES = 2**20


class Refused(Exception):
    """The request is wrong, so repeating it would not help."""

    def __init__(self, status, detail):
        super().__init__(f"{status}: {detail}")
        self.status, self.detail = status, detail

    def __reduce__(self) -> tuple:
        return type(self), (self.status, self.detail), self.__dict__


class Unavailable(TimeoutError):
    """No gateway could answer in time. If the request was an input, `key` is the one with which to send it again."""

    key = None


class Superseded(UserWarning):
    """The run has been amended, and the client now follows the run that has taken its place."""


def first_change_since(run: "str | None", status: "dict | None") -> "int | None":
    """The first tick in which the run of this status differs from `run`, or None unless it has superseded that."""
    earlier = (status or {}).get("supersedes", [])
    names = [one["run"] for one in earlier]
    return min(one["first_changed_tick"] for one in earlier[names.index(run) :]) if run in names else None


class Patience:
    """Counts from the last sign that the run can be served."""

    def __init__(self, seconds):
        self.seconds = seconds
        self.renew()

    def renew(self):
        self.ends, self.pause_s = time.monotonic() + self.seconds, 0.05

    def left_s(self):
        return self.ends - time.monotonic()

    def pause(self, obstacle):
        if self.pause_s > self.left_s():
            raise Unavailable(obstacle) from None
        time.sleep(self.pause_s)
        self.pause_s = min(2 * self.pause_s, 1)


class NoRedirects(urllib.request.HTTPRedirectHandler):
    """To follow one would hand the token to another server, and turn a POST into a GET."""

    def redirect_request(self, *_):
        return None


def naming(run: "str | None") -> dict:
    return {"Tickgrid-Run": run} if run else {}


def is_loopback(host: str) -> bool:
    with suppress(ValueError):
        address = ipaddress.ip_address(host)
        address = getattr(address, "ipv4_mapped", None) or address
        return address.is_loopback or address.is_unspecified
    return f".{host}".rstrip(".").endswith(".localhost")


class RemoteProxies(urllib.request.ProxyHandler):
    """The environment's proxies, but never for loopback, which to a proxy is its own machine."""

    def proxy_open(self, req: urllib.request.Request, proxy: str, type: str) -> Any:
        host = urllib.parse.urlsplit(req.full_url).hostname or ""
        return None if is_loopback(host) else super().proxy_open(req, proxy, type)


def checked_token(token):
    """Without the newline that ends its file. A message never repeats what may be a token."""
    if not isinstance(token, str) or not re.fullmatch(r"[!-~]*", token.strip()):
        raise ValueError("a token is one word of text; pass what read.token or operator.token holds")
    return token.strip()


def checked_url(url):
    parts = re.fullmatch(r"(?i)https?://(\[[^\s@?#/]+\]|[^\s@?#/:]+)(:(?P<port>[0-9]+))?(/[^\s@?#]*)?", url)
    # The resolver would wrap a port that is too high round to another.
    if not parts or not 0 < int(parts["port"] or 1) < 2**16:
        raise ValueError("a gateway's URL looks like https://head:8700; pass a token as token=")
    return url.rstrip("/")


class Connection:
    def __init__(self, urls, token, authority, patience_s):
        self._discovers = isinstance(urls, str)
        # The gateway that answered last is first.
        self.urls = [checked_url(url) for url in ([urls] if self._discovers else urls)]
        if not self.urls:
            raise ValueError("give the URL of a gateway, such as http://127.0.0.1:8700, or a list of them")
        self._given = frozenset(self.urls)
        self.patience_s = patience_s
        self._token = checked_token(token or "")
        # Names the first run that answers, so that one which takes its address refuses what is meant for this.
        self._meant_for = {}
        # The run whose status has named the gateways that the user did not give.
        self._learnt_from = None
        transport = KeepAlive(context=ssl.create_default_context(cafile=authority))
        self._opener = urllib.request.build_opener(transport, NoRedirects, RemoteProxies)

    def request(self, path, body=None, headers=None, patience=None):
        """The headers and the body of the answer. It is a POST if there is a `body`, and must be safe to repeat.

        An answer may rightly take minutes, so no timeout can tell a slow request from a dead gateway. While a request
        waits, its gateway is therefore probed with a cheap one. If it misses a probe that another gateway answers in
        half the time, that one gets the request as well, and the first answer counts. If they all miss it, the client's
        own link may be slow or full, so the next probe is given twice as long.
        """
        patience = patience or Patience(self.patience_s)
        if self._discovers and not path.startswith("/v1/status"):
            self.learn_gateways(self.glance(BRIEF_STATUS, patience))
        outcomes, pending, may_have_acted = queue.SimpleQueue(), set(), False
        probe_s = PROBE_INTERVAL_S
        while True:
            if (url := self.urls[0]) not in pending and outcomes.empty():
                pending.add(url)
                attempt = outcomes, url, path, body, headers, max(patience.left_s(), LEAST_TRY_S)
                threading.Thread(target=self._attempt, args=attempt, daemon=True).start()
            try:
                url, outcome = outcomes.get(timeout=PROBE_INTERVAL_S)
            except queue.Empty:
                others = [other for other in self.urls if other not in pending]
                if others and not self._answers_probe(url, probe_s):
                    quick = (other for other in others if outcomes.empty() and self._answers_probe(other, probe_s / 2))
                    if other := next(quick, None):
                        self._turn_to(other)
                    else:
                        probe_s = min(2 * probe_s, max(patience.left_s() / 8, PROBE_INTERVAL_S))
                continue
            pending.remove(url)
            self._turn_to(url)
            if not isinstance(outcome, Exception):
                return outcome
            if getattr(outcome, "code", None) == OTHER_RUN and "Tickgrid-Run" not in (headers or {}):
                if self._follow_successor(url, outcome):
                    continue
            obstacle = self._obstacle_in(url, outcome, may_have_acted or bool(body and pending))
            if body and not isinstance(getattr(outcome, "reason", None), ConnectionRefusedError):
                may_have_acted = True
            self.turn_to_next(patience, f"{path}: {obstacle}")

    @property
    def run(self) -> "str | None":
        return self._meant_for.get("Tickgrid-Run")

    def _status_of_other_run(self, url: str, refusal: Any) -> "dict | None":
        return self.glance(BRIEF_STATUS, url=url, run=refusal.headers.get("Tickgrid-Run"))

    def _follow_successor(self, url: str, refusal: Any) -> bool:
        """Whether the run that has refused a request has superseded this one, and is now the one that is meant."""
        old = self.run
        if refusal.headers.get("Tickgrid-Run") == old:  # Another thread has followed it already.
            return old is not None
        status = self._status_of_other_run(url, refusal)
        first = first_change_since(old, status)
        if status is None or first is None:
            return False
        self._meant_for = {"Tickgrid-Run": status["run"]}
        self._learnt_from = self._learnt_from and status["run"]
        warnings.warn(Superseded(f"run {old} is amended from tick {first} on; following run {status['run']}"))
        return True

    def learn_gateways(self, status):
        """Adds those that the first status names, unless the user has given a list."""
        if self._discovers and status:
            self._learnt_from = status.get("run")
            # A token that was meant for HTTPS never goes out in the clear.
            scheme = self.urls[0].lower().split(":")[0] + ":"
            others = [url for url in status.get("other_gateways", []) if url.startswith(scheme)]
            self.urls, self._discovers = list(dict.fromkeys(self.urls + others)), False

    def glance(self, path, patience=None, url=None, run=None):
        """The JSON with which a gateway, by default the present one, answers one attempt, or None."""
        most_s = max(patience.left_s(), LEAST_TRY_S) if patience else SILENCE_S
        try:
            with self._open(url or self.urls[0], path, None, naming(run), most_s) as answer:
                return json.load(answer)
        except BROKEN:
            return None

    def events(self, url, path, run=None):
        """Yields the data of each of a gateway's events, and None whenever it says that it has none.

        Ends when the stream does, or breaks, or cannot be had, or when `run` has been superseded.
        """
        try:
            # If it is silent, there must be time left to ask why.
            with self._open(
                url,
                path,
                None,
                {"Accept": "text/event-stream"} | naming(run),
                min(STREAM_SILENCE_S, self.patience_s / 2),
            ) as stream:
                for line in stream:
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        yield json.loads(line[5:])
                    elif line.startswith(b":"):
                        yield None
        except BROKEN as error:
            is_other = getattr(error, "code", None) == OTHER_RUN
            if not is_other or first_change_since(run, self._status_of_other_run(url, error)) is None:
                self._obstacle_in(url, error)

    def turn_to_next(self, patience=None, obstacle=""):
        """After a pause, if there is `patience` to spend."""
        left = self.urls[0]
        self.urls = self.urls[1:] + [left]
        if patience:
            patience.pause(left + obstacle)

    def _turn_to(self, url: str) -> None:
        urls = self.urls
        self.urls = urls[urls.index(url) :] + urls[: urls.index(url)]

    def _attempt(self, outcomes, url, path, body, headers, most_s):
        try:
            if body and len(body) > LARGE_BODY_BYTES:
                # An amendment that is repeated is answered by the run that has come of it.
                any_run = {"Tickgrid-Run": ""} if path == "/v1/amend" else None
                self._open(url, BRIEF_STATUS, None, any_run, most_s).close()
                # A file is sent in blocks, so the timeout holds for each, and not for all together.
                body, headers = io.BytesIO(body), (headers or {}) | {"Content-Length": len(body)}
            with self._open(url, path, body, headers, most_s) as answer:
                outcomes.put((url, (answer.headers, answer.read())))
        except Exception as error:
            outcomes.put((url, error))

    def _answers_probe(self, url, most_s):
        try:
            with self._open(url, BRIEF_STATUS, most_s=most_s):
                return True
        except BROKEN:
            return False

    def _open(self, url, path, body=None, headers=None, most_s=SILENCE_S):
        credentials = {"Authorization": f"Bearer {self._token}"} if self._token else {}
        request = urllib.request.Request(url + path, body, credentials | self._meant_for | (headers or {}))
        try:
            answer = self._opener.open(request, timeout=min(SILENCE_S, most_s, self.patience_s / len(self.urls)))
        except urllib.error.HTTPError as problem:
            self._note_run(problem.headers)
            raise
        self._note_run(answer.headers)
        return answer

    def _note_run(self, headers):
        if "Tickgrid-Run" in headers:
            self._meant_for.setdefault("Tickgrid-Run", headers["Tickgrid-Run"])

    def _obstacle_in(self, url, error, may_have_acted=False):
        """What stands in the way for now. Raises what another attempt would not mend.

        An address that the user did not give may lead anywhere from here, so its word counts only if it names the run.
        """
        if not isinstance(error, BROKEN):
            raise error
        counts = url in self._given or getattr(error, "headers", {}).get("Tickgrid-Run") in self._meant_for.values()
        if counts and isinstance(getattr(error, "reason", None), ssl.SSLCertVerificationError):
            raise error
        if not isinstance(error, urllib.error.HTTPError):
            return self._without_token(error)
        try:
            detail = self._without_token(json.load(error)["detail"])
        except (ValueError, LookupError, TypeError, *BROKEN):
            detail = self._without_token(error.reason)
        if error.code >= 500 or error.code == 429 or (may_have_acted and error.code not in VERDICTS):
            return detail
        if counts or self._serves_the_run(url):
            raise Refused(error.code, detail) from None
        return detail

    def _serves_the_run(self, url: str) -> bool:
        status = self.glance(BRIEF_STATUS, url=url)
        return bool(status and self._learnt_from and status.get("run") == self._learnt_from)

    def _without_token(self, words):
        """A proxy may quote the request."""
        return str(words).replace(self._token, "<token>") if self._token else str(words)
