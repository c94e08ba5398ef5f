"""The forecasters' load of docs/measuring.md, made in processes of its own."""

import asyncio
import json
import multiprocessing
import random
import re
import time
from collections import Counter
from contextlib import suppress
from urllib.parse import urlsplit

from .figures import LAST_STARTUP_TICK, spread
from .places import KINDS, Places

CLIENTS = 200
PERIOD_S = CLIENTS / 1000
SLOW_CLIENTS = range(1, 5)
DEAF_CLIENT = 0
SLOW_BYTES_PER_S = 256 * 1024
PROCESSES = 4
TIMEOUT_S = 30
TICK_HEADER = re.compile(rb"^[\w-]*tick: *(\d+)", re.IGNORECASE | re.MULTILINE)
LENGTH_HEADER = re.compile(rb"^content-length: *(\d+)", re.IGNORECASE | re.MULTILINE)


class Client:
    """One connection, with a query due every PERIOD_S. A late answer delays the next, whose time counts from then."""

    def __init__(self, number, room):
        self._number = number
        self._room = room
        self._random = random.Random(number)
        self._reader = self._writer = None
        self._tick = -1

    async def run(self):
        due = time.monotonic() + PERIOD_S * self._number / CLIENTS
        while True:
            await asyncio.sleep(due - time.monotonic())
            kind = self._random.choices(list(KINDS), list(KINDS.values()))[0]
            try:
                async with asyncio.timeout(TIMEOUT_S):
                    await self._ask(kind, due)
            except (OSError, EOFError) as error:
                if self._number != DEAF_CLIENT:
                    self._room.errors[type(error).__name__] += 1
                if self._writer:
                    self._writer.transport.abort()
                self._writer = None
            due += PERIOD_S

    async def _ask(self, kind, due):
        if not self._writer:
            self._reader, self._writer = await self._room.connect()
        self._writer.write(self._room.request(kind, self._random))
        if self._number == DEAF_CLIENT:
            return await self._writer.drain()
        head = await self._reader.readuntil(b"\r\n\r\n")
        body = await self._read(int(LENGTH_HEADER.search(head)[1]))
        status = head.split()[1].decode()
        if status != "200":
            self._room.errors[status] += 1
            return
        tick = json.loads(body)["tick"] if kind == "point" else int(TICK_HEADER.search(head)[1])
        self._room.went_back += tick < self._tick
        self._tick = tick
        self._room.tick = max(self._room.tick, tick)
        self._room.answered += 1
        if self._number not in SLOW_CLIENTS and tick > LAST_STARTUP_TICK:
            self._room.latencies_ms[kind].append(round((time.monotonic() - due) * 1000, 2))

    async def _read(self, length):
        if self._number not in SLOW_CLIENTS:
            return await self._reader.readexactly(length)
        body = bytearray()
        while len(body) < length:
            body += await self._reader.readexactly(min(length - len(body), SLOW_BYTES_PER_S // 16))
            await asyncio.sleep(1 / 16)
        return body


class Room:
    """The clients of one process, and what they have seen."""

    def __init__(self, gateway, scenario):
        self._gateway = gateway
        self._url = urlsplit(gateway.url)
        self._tls = gateway.tls()
        self._headers = "".join(
            f"{name}: {value}\r\n" for name, value in {"Host": self._url.netloc, **gateway.credentials()}.items()
        )
        self._places = Places(scenario)
        self.tick = self.answered = self.went_back = 0
        self.errors = Counter()
        self.latencies_ms = {kind: [] for kind in KINDS}

    def connect(self):
        return asyncio.open_connection(self._url.hostname, self._url.port, ssl=self._tls, limit=1 << 20)

    def request(self, kind, random):
        binary = "" if kind == "point" else "&format=npy"
        window = self._places.query(kind, self.tick, random)
        return f"GET /v1/cells?{window}{binary} HTTP/1.1\r\n{self._headers}\r\n".encode()

    async def run(self, numbers, pipe):
        """Works from the first published tick until something comes down the pipe, and answers with its tally."""
        self.tick = next(self._gateway.ticks())[1]["tick"]
        began = time.monotonic()
        clients = asyncio.gather(*(Client(number, self).run() for number in numbers))
        await asyncio.wait([clients, asyncio.create_task(asyncio.to_thread(pipe.recv))], return_when="FIRST_COMPLETED")
        if clients.done():
            clients.result()
        pipe.send((self.latencies_ms, self.errors, self.went_back, self.answered / (time.monotonic() - began)))
        clients.cancel()
        await asyncio.gather(clients, return_exceptions=True)


def work(gateway, scenario, numbers, pipe):
    asyncio.run(Room(gateway, scenario).run(numbers, pipe))


def merge(tallies):
    """The figures of all the processes' queries together, wherever they ran. None if there is no tally."""
    if not tallies:
        return None
    latencies, errors, went_back, rates = zip(*tallies)
    by_kind = {kind: [each for room in latencies for each in room[kind]] for kind in KINDS}
    return {
        "latency_ms": spread([each for some in by_kind.values() for each in some]),
        "by_kind": {kind: spread(some) for kind, some in by_kind.items() if some},
        "answered_per_s": sum(rates),
        "errors": dict(sum(map(Counter, errors), Counter())),
        "went_back": sum(went_back),
    }


class Forecasters:
    def __init__(self, gateway, scenario, share, shares):
        context = multiprocessing.get_context("spawn")
        self._pipes, self._processes = [], []
        for index in range(PROCESSES):
            ours, theirs = context.Pipe()
            numbers = range(share, CLIENTS, shares)[index::PROCESSES]
            self._processes.append(context.Process(target=work, args=(gateway, scenario, numbers, theirs), daemon=True))
            self._processes[-1].start()
            self._pipes.append(ours)

    def has_failed(self):
        return not all(process.is_alive() for process in self._processes)

    def tallies(self, wait_s):
        """Ends the load. Returns every process's tally, or None if one gives none, as before the first tick."""
        with suppress(OSError, EOFError):
            for pipe in self._pipes:
                pipe.send(None)
            if all(pipe.poll(wait_s) for pipe in self._pipes):
                return [pipe.recv() for pipe in self._pipes]
        return None

    def finish(self):
        if tallies := self.tallies(TIMEOUT_S):
            return merge(tallies)
        raise RuntimeError("a process of the forecasters gave no tally")

    def kill(self):
        for process in self._processes:
            process.kill()
            process.join()
