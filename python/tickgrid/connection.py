"""Requests to a run's gateways, repeated until one of them answers."""

import http.client
import json
import re
import ssl
import time
import urllib.error
import urllib.request

BROKEN = (OSError, http.client.HTTPException)
# A gateway holds a query for at most two minutes, and sends something on a quiet stream far more often.
SILENCE_S = 130
LEAST_TRY_S = 1
# These refuse the request itself. The others, such as 401, are the word of one gateway alone.
VERDICTS = (400, 409, 413)


class Refused(Exception):
    """The request is wrong, so repeating it would not help."""

    def __init__(self, status, detail):
        super().__init__(f"{status}: {detail}")
        self.status, self.detail = status, detail


class Unavailable(TimeoutError):
    """No gateway could answer in time. If the request was an input, `key` is the one with which to send it again."""

    key = None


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


def checked_token(token):
    """Without the newline that ends its file. A message never repeats what may be a token."""
    if not isinstance(token, str) or not re.fullmatch(r"[!-~]*", token.strip()):
        raise ValueError("a token is one word of text; pass what read.token or operator.token holds")
    return token.strip()


def checked_url(url):
    if not re.fullmatch(r"(?i)https?://[^\s@?#]+", url):
        raise ValueError("a gateway's URL looks like https://head:8700; pass a token as token=")
    return url.rstrip("/")


class Connection:
    def __init__(self, urls, token, authority, patience_s):
        self.urls = [checked_url(url) for url in ([urls] if isinstance(urls, str) else urls)]
        self.patience_s = patience_s
        self._token = checked_token(token or "")
        # Names the first run that answers, so that one which takes its address refuses what is meant for this.
        self._meant_for = {}
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority))
        self._opener = urllib.request.build_opener(tls, NoRedirects)

    def request(self, path, body=None, headers=None, patience=None):
        """The headers and the body of the answer. It is a POST if there is a `body`."""
        patience = patience or Patience(self.patience_s)
        may_have_acted = False
        while True:
            try:
                with self._open(path, body, headers, max(patience.left_s(), LEAST_TRY_S)) as answer:
                    return answer.headers, answer.read()
            except BROKEN as error:
                obstacle = self._obstacle_in(error, may_have_acted)
                if body and not isinstance(getattr(error, "reason", None), ConnectionRefusedError):
                    may_have_acted = True
            self.turn_to_next(patience, f"{path}: {obstacle}")

    def glance(self, path, patience=None):
        """The JSON with which the present gateway answers one attempt, or None."""
        try:
            with self._open(path, most_s=max(patience.left_s(), LEAST_TRY_S) if patience else SILENCE_S) as answer:
                return json.load(answer)
        except BROKEN:
            return None

    def events(self, path):
        """Yields the data of each of the present gateway's events, and None whenever it says that it has none.

        Ends when the stream does, or breaks, or cannot be had.
        """
        try:
            # If it is silent, there must be time left to ask why.
            with self._open(path, most_s=self.patience_s / 2) as stream:
                for line in stream:
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        yield json.loads(line[5:])
                    elif line.startswith(b":"):
                        yield None
        except BROKEN as error:
            self._obstacle_in(error)

    def turn_to_next(self, patience=None, obstacle=""):
        """After a pause, if there is `patience` to spend."""
        left = self.urls[0]
        self.urls = self.urls[1:] + [left]
        if patience:
            patience.pause(left + obstacle)

    def _open(self, path, body=None, headers=None, most_s=SILENCE_S):
        credentials = {"Authorization": f"Bearer {self._token}"} if self._token else {}
        request = urllib.request.Request(self.urls[0] + path, body, credentials | self._meant_for | (headers or {}))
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

    def _obstacle_in(self, error, may_have_acted=False):
        """What stands in the way for now. Raises what another attempt would not mend."""
        if isinstance(getattr(error, "reason", None), ssl.SSLCertVerificationError):
            raise error
        if not isinstance(error, urllib.error.HTTPError):
            return self._without_token(error)
        try:
            detail = self._without_token(json.load(error)["detail"])
        except (ValueError, LookupError, TypeError, *BROKEN):
            detail = self._without_token(error.reason)
        if error.code >= 500 or error.code == 429 or (may_have_acted and error.code not in VERDICTS):
            return detail
        raise Refused(error.code, detail) from None

    def _without_token(self, words):
        """A proxy may quote the request."""
        return str(words).replace(self._token, "<token>") if self._token else str(words)
