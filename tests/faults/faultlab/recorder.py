#!/usr/bin/python3
"""Loads a run's gateways with concurrent clients, and writes down all that they send and get.

On SIGTERM it closes the record: it pauses the run, saves, and reads every tick and input from every gateway.
It judges nothing (checker.py does), and needs only the standard library, so this one file can be copied anywhere.

Each line of the history has a `kind`, the `gateway`, and the monotonic times `asked_s` (before the request left)
and `got_s` (after the answer came). `code` is the HTTP status, or null if no answer came.
"""

import argparse
import ast
import contextlib
import hashlib
import http.client
import itertools
import json
import random
import signal
import ssl
import struct
import threading
import time
import urllib.parse
from pathlib import Path

WHOLE_MAP = [0, 0, 2**31, 2**31]
NO_ANSWER = (OSError, http.client.HTTPException)
CLOSING_LIMIT_S = 120


class Gateway:
    def __init__(self, url, authority=None, token=None):
        self.url = url
        self.tls = ssl.create_default_context(cafile=authority) if url.startswith("https") else None
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.kept = threading.local()

    def connect(self, timeout_s):
        address = urllib.parse.urlsplit(self.url).netloc
        if self.tls:
            return http.client.HTTPSConnection(address, timeout=timeout_s, context=self.tls)
        return http.client.HTTPConnection(address, timeout=timeout_s)

    def request(self, method, path, body=None, headers=None):
        """(code, headers, body), over a connection that this thread keeps; (None, {}, b"") for no answer."""
        if not hasattr(self.kept, "connection"):
            self.kept.connection = self.connect(timeout_s=10)
        try:
            self.kept.connection.request(method, path, body, self.headers | (headers or {}))
            response = self.kept.connection.getresponse()
            return response.status, response.headers, response.read()
        except NO_ANSWER:
            self.kept.connection.close()
            return None, {}, b""


def sum_up_hotspot(rows):
    checksum = sum(((heat + x) & 0xFFFFFFFF) * ((trace + y) & 0xFFFFFFFF) for x, y, heat, trace in rows)
    places = [(y, x) for x, y, _, _ in rows]
    return {"checksum": f"{checksum % 2**64:016x}", "sorted": all(a < b for a, b in zip(places, places[1:]))}


def fingerprint(rows):
    return hashlib.sha1(repr(rows).encode()).hexdigest()[:16]


def read_json_window(_, body):
    window = json.loads(body)
    sums = sum_up_hotspot(window["rows"]) if window["columns"] == ["x", "y", "heat", "trace"] else {}
    when = {"tick": window["tick"], "epoch": window["epoch"]}
    return when | {"cells": len(window["rows"]), "hash": fingerprint(window["rows"])} | sums


def read_npy_window(headers, body):
    start = 10 + int.from_bytes(body[8:10], "little")
    layout = ast.literal_eval(body[10:start].decode())
    is_hotspot = [name for name, _ in layout["descr"]] == ["x", "y", "heat", "trace"]
    sums = sum_up_hotspot(list(struct.iter_unpack("<4I", body[start:]))) if is_hotspot else {}
    when = {"tick": int(headers["Tickgrid-Tick"]), "epoch": int(headers["Tickgrid-Epoch"])}
    return when | {"cells": layout["shape"][0], "hash": hashlib.sha1(body).hexdigest()[:16]} | sums


def read_json(_, body):
    return json.loads(body)


def read_input_log(_, body):
    return body.decode().splitlines()


def make_input(model, serial, window, chance):
    """An input that lands in the window, and that differs from that of every other serial."""
    left, top, width, height = window
    x, y = left + chance.randrange(width), top + chance.randrange(height)
    if model == "hotspot":
        radius = chance.randint(3, 14)
        keys = [[0, x, y, radius, 0], [30, x + 9, y - 9, radius + 3, 0], [31, x, y, 0, 0], [32 + serial, x, y, 0, 0]]
        return {"spot": {"rounds": chance.randint(1, 4), "keys": keys}}
    if serial % 4 == 0:
        return {"kind": "wind", "speed_m_s": 3 + serial / 1024, "from_deg": chance.randrange(360)}
    if serial % 4 == 1:
        return {"kind": "firebreak", "line": [[x, y], [x + 9, y + 5]], "width_m": 20 + serial / 1024}
    return {"kind": "ignite", "x": x, "y": y, "radius_m": 10 + serial / 1024}


def is_idle_ignition(entry):
    """The one refusal that is final: an ignition has landed on a firebreak, or where nothing burns."""
    is_refused = entry["kind"] == "input" and entry["code"] == 400
    return is_refused and entry["body"].get("kind") == "ignite" and "starts no fire" in entry["detail"]


class Recorder:
    def __init__(self, gateways, history, model, window):
        self.gateways, self.history, self.model, self.window = gateways, history, model, window
        self.stopping = threading.Event()
        self.writing = threading.Lock()
        self.serials = itertools.count()
        self.highest_tick = 0
        self.inputs = {}  # by idempotency key
        self.idle_keys = set()
        self.epochs = {gateway.url: set() for gateway in gateways}  # named by it, with tables not yet read from it

    def write(self, kind, gateway, asked_s, **rest):
        entry = {"kind": kind, "gateway": gateway.url, "asked_s": asked_s, "got_s": time.monotonic()} | rest
        with self.writing:
            print(json.dumps(entry), file=self.history, flush=True)

    def ask(self, kind, gateway, request, read=read_json, **context):
        """Sends (method, path[, body, headers]) and records it. Returns the answer, or None."""
        asked_s = time.monotonic()
        code, headers, body = gateway.request(*request)
        if code != 200:
            refusal = {"retry_after": headers.get("Retry-After"), "detail": body.decode(errors="replace")}
            self.write(kind, gateway, asked_s, code=code, **context, **refusal)
            if is_idle_ignition(dict(kind=kind, code=code, **context, **refusal)):
                self.idle_keys.add(context["key"])
            self.stopping.wait(0.2)
            return None
        got_s = time.monotonic()
        answer = read(headers, body)
        self.write(kind, gateway, asked_s, code=code, **context, answer=answer, got_s=got_s)
        return answer

    def ask_window(self, gateway, window, npy, min_tick=None):
        query = dict(zip(("x", "y", "width", "height"), window))
        query |= ({"format": "npy"} if npy else {}) | ({} if min_tick is None else {"min_tick": min_tick})
        request = "GET", "/v1/cells?" + urllib.parse.urlencode(query)
        read = read_npy_window if npy else read_json_window
        return self.ask("window", gateway, request, read, window=window, npy=npy, min_tick=min_tick)

    def stream(self, gateway, first, replays=False, by_event_id=False):
        """Records and yields the ticks of one connection, until it ends or is silent for a few seconds."""
        path = f"/v1/ticks?from={0 if by_event_id else first}" + ("&replays=true" if replays else "")
        headers = gateway.headers | ({"Last-Event-ID": str(first - 1)} if by_event_id else {})
        asked_s, serial, connection = time.monotonic(), next(self.serials), gateway.connect(timeout_s=5)
        try:
            connection.request("GET", path, headers=headers)
            with connection.getresponse() as response:
                opening = {"code": response.status, "retry_after": response.headers.get("Retry-After")}
                self.write("stream", gateway, asked_s, stream=serial, first=first, replays=replays, **opening)
                for line in response:
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        record = json.loads(line[5:])
                        self.write("tick", gateway, asked_s, code=200, stream=serial, answer=record)
                        self.highest_tick = max(self.highest_tick, record["tick"])
                        yield record
        except NO_ANSWER:
            self.write("stream_broken", gateway, asked_s, code=None, stream=serial)
        finally:
            connection.close()
        time.sleep(0.2)

    # Each client below is a generator, which yields how long it wants to rest.

    def follow_replays(self, gateway):
        while True:
            for record in self.stream(gateway, max(0, self.highest_tick - 300), replays=True):
                self.epochs[gateway.url].add(record["epoch"])
                yield 0
            yield 0

    def roam_with_stream(self):
        """Wants every tick once, and changes gateway every so often."""
        wanted = 0
        for turn, gateway in enumerate(itertools.cycle(self.gateways)):
            for record in itertools.islice(self.stream(gateway, wanted, by_event_id=wanted > 0 and turn % 3 == 0), 37):
                wanted = record["tick"] + 1
                yield 0
            yield 0

    def read_the_past(self):
        chance = random.Random(1)
        while True:
            first = chance.randint(0, max(0, self.highest_tick - 50))
            yield from (0 for _ in itertools.islice(self.stream(chance.choice(self.gateways), first), 50))
            yield 2

    def watch_window(self, gateway):
        for npy in itertools.cycle((True, True, False)):
            self.ask_window(gateway, self.window, npy)
            yield 0.05

    def roam_with_whole_map(self):
        seen = 0
        for turn, gateway in enumerate(itertools.cycle(self.gateways)):
            answer = self.ask_window(gateway, WHOLE_MAP, npy=True, min_tick=seen + turn % 3)
            seen = answer["tick"] if answer else seen
            yield 0.1 + (answer["cells"] * 3e-6 if answer else 0)

    def ask_for_patches(self, gateway):
        chance = random.Random(3)
        while True:
            window, steps = chance.choice(((self.window, (2, 7, 64)), (WHOLE_MAP, (5, 64, 100, 2**24))))
            step = chance.choice(steps)
            reduce = chance.random() < 0.5 and (window != WHOLE_MAP or step == 2**24)  # the patches are limited
            query = dict(zip(("x", "y", "width", "height"), window), step=step) | ({"reduce": "max"} if reduce else {})
            request = "GET", "/v1/cells?" + urllib.parse.urlencode(query)
            self.ask("patches", gateway, request, read_json_window, window=window, step=step, reduce=reduce)
            yield 0.05

    def ask_for_large_windows(self, gateway):
        """Each time, it first leaves a few queries behind, on connections that it closes without reading."""
        chance = random.Random(4)
        path = "/v1/cells?" + urllib.parse.urlencode(dict(zip(("x", "y", "width", "height"), WHOLE_MAP), format="npy"))
        while True:
            with contextlib.suppress(*NO_ANSWER), contextlib.ExitStack() as abandoned:
                for _ in range(3):
                    connection = abandoned.enter_context(contextlib.closing(gateway.connect(timeout_s=5)))
                    connection.request("GET", path, headers=gateway.headers)
                yield chance.uniform(0, 0.2)
            answer = self.ask_window(gateway, WHOLE_MAP, npy=True)
            yield answer["cells"] * 3e-6 if answer else 0

    def ask_for_saves(self, gateway):
        while True:
            if self.ask("save_now", gateway, ("POST", "/v1/save", "")):
                self.ask("status", gateway, ("GET", "/v1/status"))
            yield 0.3

    def watch_status(self, gateway):
        for turn in itertools.count():
            self.ask("status", gateway, ("GET", "/v1/status"))
            if turn % 25 == 0:
                self.ask("input_log", gateway, ("GET", "/v1/inputs"), read_input_log)
            yield 0.1

    def read_tables(self, gateway):
        unread = self.epochs[gateway.url]
        while True:
            if unread:
                epoch = unread.pop()
                self.ask("table", gateway, ("GET", f"/v1/table?epoch={epoch}"), epoch=epoch)
            yield 0.05

    def send_input(self, gateway, key):
        request = "POST", "/v1/inputs", json.dumps(self.inputs[key]), {"Idempotency-Key": f"input-{key}"}
        # It may take effect though this process is killed before the answer.
        self.write("input_sent", gateway, time.monotonic(), code=None, key=key, body=self.inputs[key])
        answer = self.ask("input", gateway, request, key=key, body=self.inputs[key])
        return "refused" if key in self.idle_keys else answer

    def send_inputs(self, seed):
        """Retries each input on any gateway until it is decided, and repeats some even after that."""
        chance = random.Random(seed)
        while True:
            key = next(self.serials)
            self.inputs[key] = make_input(self.model, key, self.window, chance)
            for _ in range(chance.choice((1, 1, 2))):
                while not self.send_input(chance.choice(self.gateways), key):
                    yield 0
                yield chance.uniform(0.1, 0.8)

    def run_client(self, client):
        try:
            for rest_s in client:
                if self.stopping.wait(rest_s):
                    return
        except Exception as error:  # an answer that cannot be read is for the checker to condemn
            self.write("unreadable", self.gateways[0], 0, code=None, detail=f"{client.__name__}: {error!r}")

    def record(self, also=()):
        streams = [self.roam_with_stream(), self.read_the_past(), *map(self.follow_replays, self.gateways)]
        clients = [*streams, self.roam_with_whole_map(), self.send_inputs(1), self.send_inputs(2)]
        for each in (self.watch_window, self.watch_status, self.read_tables):
            clients += map(each, self.gateways)
        further = {"patches": self.ask_for_patches, "saves": self.ask_for_saves, "large": self.ask_for_large_windows}
        for name in also:
            clients += map(further[name], self.gateways)
        threads = [threading.Thread(target=self.run_client, args=(client,), daemon=True) for client in clients]
        # A handler could run while this thread holds the lock of the event that it has to set.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        for thread in threads:
            thread.start()
        signal.sigwait([signal.SIGTERM])
        self.stopping.set()
        # An input that was still on its way could miss the final log. Only a stream may go on without end.
        for client, thread in zip(clients, threads):
            thread.join(timeout=1 if client in streams else None)

    def close(self):
        deadline_s = time.monotonic() + CLOSING_LIMIT_S

        def insist(attempt):
            while (answer := attempt()) is None:
                if time.monotonic() > deadline_s:
                    raise SystemExit("the run could not be brought to rest, saved and read back")
                time.sleep(0.2)
            return answer

        first = self.gateways[0]
        for key in list(self.inputs)[:3]:  # a retry must be safe even after all that has happened since
            insist(lambda: self.send_input(first, key))
        last = insist(lambda: self.ask("pause", first, ("POST", "/v1/pause", "")))["tick"]
        insist(lambda: self.ask_window(first, WHOLE_MAP, npy=True, min_tick=last))
        insist(lambda: self.ask("save", first, ("POST", "/v1/save", "")))
        for gateway in self.gateways:
            insist(lambda: self.ask_window(gateway, WHOLE_MAP, npy=True, min_tick=last))
            insist(lambda: next((tick for tick in self.stream(gateway, 0) if tick["tick"] >= last), None))
            insist(lambda: self.ask("final_input_log", gateway, ("GET", "/v1/inputs"), read_input_log))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", nargs="+", help="the gateways")
    parser.add_argument("--history", type=argparse.FileType("w"), required=True)
    parser.add_argument("--model", choices=("hotspot", "wildfire"), required=True, help="which inputs to send")
    parser.add_argument("--window", type=int, nargs=4, required=True, metavar=("X", "Y", "WIDTH", "HEIGHT"))
    parser.add_argument("--authority", help="the cluster's authority.pem")
    parser.add_argument("--token-file", type=Path, help="holds the operator's token")
    parser.add_argument("--also", nargs="*", choices=("patches", "saves", "large"), default=[], help="further clients")
    options = parser.parse_args()
    token = options.token_file and options.token_file.read_text().strip()
    gateways = [Gateway(url, options.authority, token) for url in options.urls]
    recorder = Recorder(gateways, options.history, options.model, options.window)
    recorder.record(options.also)
    recorder.close()


if __name__ == "__main__":
    main()
