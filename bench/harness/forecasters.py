"""The forecasters' load of bench/README.md, made in processes of its own."""

import asyncio
import json
import multiprocessing
import random
import re
import time
from collections import Counter
from contextlib import asynccontextmanager, suppress
from urllib.parse import urlsplit

from .figures import LAST_STARTUP_TICK, spread
from .gateway import Gateways
from .places import KINDS, Places

CLIENTS = 200
PERIOD_S = CLIENTS / 1000
# So a client sends each query on time for as long as its answers come within a second.
MOST_CONNECTIONS = 5
SLOW_CLIENTS = range(1, 5)
SLOW_READERS = "slow readers"
DEAF_CLIENT = 0
SLOW_BYTES_PER_S = 256 * 1024
PROCESSES = 4
TIMEOUT_S = 30
# Both the time between probes of a gateway and the time that each may take.
PROBE_INTERVAL_S = 0.2
TICK_HEADER = re.compile(rb"^[\w-]*tick: *(\d+)", re.IGNORECASE | re.MULTILINE)
LENGTH_HEADER = re.compile(rb"^content-length: *(\d+)", re.IGNORECASE | re.MULTILINE)


class Client:
    """A query is due every PERIOD_S, and its time counts from then. It opens another connection if all are busy."""

    def __init__(self, number, room):
        self._number = number
        self._room = room
        self._random = random.Random(number)
        self._reads_badly = number == DEAF_CLIENT or number in SLOW_CLIENTS
        # The connection that was used last is used first, so the others are opened only when answers are late.
        self._idle = asyncio.LifoQueue()
        for _ in range(1 if self._reads_badly else MOST_CONNECTIONS):
            self._idle.put_nowait(Connection())
        self._tick, self._answered_by = -1, None

    async def run(self):
        due = time.monotonic() + PERIOD_S * self._number / CLIENTS
        async with asyncio.TaskGroup() as queries:
            while True:
                await asyncio.sleep(due - time.monotonic())
                kind = self._random.choices(list(KINDS), list(KINDS.values()))[0]
                queries.create_task(self._query(await self._idle.get(), kind, due))
                due += PERIOD_S

    async def _query(self, connection, kind, due):
        try:
            async with asyncio.timeout(TIMEOUT_S):
                await self._ask_any(connection, kind, due)
        except (OSError, EOFError) as error:
            if self._number != DEAF_CLIENT:
                self._room.errors[type(error).__name__] += 1
            connection.hang_up()
        self._idle.put_nowait(connection)

    async def _ask_any(self, connection, kind, due):
        """A query fails only if it has failed at every gateway. The time that turning to another takes counts."""
        target = self._room.target(kind, self._random)
        endpoints = self._room.endpoints_for(self._number)
        for endpoint in endpoints[:-1]:
            try:
                async with endpoint.until_silent():
                    return await self._ask(connection, endpoint, target, kind, due)
            except (OSError, EOFError):
                connection.hang_up()
        await self._ask(connection, endpoints[-1], target, kind, due)

    async def _ask(self, connection, endpoint, target, kind, due):
        reader, writer = await connection.to(endpoint)
        # A gateway must keep its own answers in order, so `min_tick` is sent only to carry that from another.
        seen = self._tick
        if endpoint is not self._answered_by:
            target += f"&min_tick={max(seen, 0)}"
        writer.write(endpoint.request(target))
        if self._number == DEAF_CLIENT:
            return await writer.drain()
        head = await reader.readuntil(b"\r\n\r\n")
        body = await self._read(reader, int(LENGTH_HEADER.search(head)[1]))
        status = head.split()[1].decode()
        if status != "200":
            self._room.errors[status] += 1
            return
        tick = json.loads(body)["tick"] if kind == "point" else int(TICK_HEADER.search(head)[1])
        self._room.went_back += tick < seen
        if tick >= self._tick:
            self._tick, self._answered_by = tick, endpoint
        self._room.tick = max(self._room.tick, tick)
        self._room.answered += 1
        if tick > LAST_STARTUP_TICK:
            latencies_ms = self._room.latencies_ms[SLOW_READERS if self._reads_badly else kind]
            latencies_ms.append(round((time.monotonic() - due) * 1000, 2))

    async def _read(self, reader, length):
        if not self._reads_badly:
            return await reader.readexactly(length)
        body = bytearray()
        while len(body) < length:
            body += await reader.readexactly(min(length - len(body), SLOW_BYTES_PER_S // 16))
            await asyncio.sleep(1 / 16)
        return body


class Connection:
    """It is opened when it is first used."""

    def __init__(self):
        self._endpoint = self._streams = None

    async def to(self, endpoint):
        if endpoint is not self._endpoint:
            self.hang_up()
            self._streams, self._endpoint = await endpoint.connect(), endpoint
        return self._streams

    def hang_up(self):
        if self._streams:
            self._streams[1].transport.abort()
        self._endpoint = self._streams = None


class Endpoint:
    """One gateway, and whether it answers."""

    def __init__(self, gateway):
        self._url = urlsplit(gateway.url)
        self._tls = gateway.tls()
        self._headers = "".join(
            f"{name}: {value}\r\n" for name, value in {"Host": self._url.netloc, **gateway.credentials()}.items()
        )
        self._waits = set()
        self.is_silent = False

    def connect(self):
        return asyncio.open_connection(self._url.hostname, self._url.port, ssl=self._tls, limit=1 << 20)

    def request(self, target):
        return f"GET {target} HTTP/1.1\r\n{self._headers}\r\n".encode()

    @asynccontextmanager
    async def until_silent(self):
        """Raises TimeoutError in what it encloses when the gateway falls silent while another answers."""
        async with asyncio.timeout(None) as wait:
            self._waits.add(wait)
            try:
                yield
            finally:
                self._waits.discard(wait)

    async def watch(self, endpoints):
        writer = None
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            try:
                async with asyncio.timeout(PROBE_INTERVAL_S):
                    if not writer:
                        reader, writer = await self.connect()
                    writer.write(self.request("/v1/status?workers=false"))
                    await reader.readexactly(int(LENGTH_HEADER.search(await reader.readuntil(b"\r\n\r\n"))[1]))
                self.is_silent = False
            except (OSError, EOFError):
                if writer:
                    writer.transport.abort()
                writer, self.is_silent = None, True
            while self.is_silent and self._waits and not all(other.is_silent for other in endpoints):
                self._waits.pop().reschedule(0)


class ClientGroup:
    """The clients of one process, and what they have seen."""

    def __init__(self, gateways, scenario):
        self._gateways = gateways
        self._endpoints = [Endpoint(gateway) for gateway in gateways]
        self._places = Places(scenario)
        self.tick = self.answered = self.went_back = 0
        self.errors = Counter()
        self.latencies_ms = {kind: [] for kind in (*KINDS, SLOW_READERS)}

    def endpoints_for(self, client):
        """Each client has a gateway of its own, and then tries the next ones. Those that are silent come last."""
        own = client * len(self._endpoints) // CLIENTS
        return sorted(self._endpoints[own:] + self._endpoints[:own], key=lambda endpoint: endpoint.is_silent)

    def target(self, kind, random):
        return f"/v1/cells?{self._places.query(kind, self.tick, random)}" + "&format=npy" * (kind != "point")

    async def run(self, numbers, pipe):
        """Works from the first published tick until something comes down the pipe, and answers with its stats."""
        self.tick = next(Gateways(self._gateways).ticks())[1]["tick"]
        began = time.monotonic()
        watches = [each.watch(self._endpoints) for each in self._endpoints] if len(self._endpoints) > 1 else []
        clients = asyncio.gather(*watches, *(Client(number, self).run() for number in numbers))
        await asyncio.wait([clients, asyncio.create_task(asyncio.to_thread(pipe.recv))], return_when="FIRST_COMPLETED")
        if clients.done():
            clients.result()
        pipe.send((self.latencies_ms, self.errors, self.went_back, self.answered / (time.monotonic() - began)))
        clients.cancel()
        await asyncio.gather(clients, return_exceptions=True)


def work(gateways, scenario, numbers, pipe):
    asyncio.run(ClientGroup(gateways, scenario).run(numbers, pipe))


def merge(query_stats):
    """The figures of all the processes' queries together, wherever they ran. None if there are none."""
    if not query_stats:
        return None
    latencies, errors, went_back, rates = zip(*query_stats)
    by_kind = {kind: [each for room in latencies for each in room[kind]] for kind in KINDS}
    return {
        "latency_ms": spread([each for some in by_kind.values() for each in some]),
        "by_kind": {kind: spread(some) for kind, some in by_kind.items() if some},
        "slow_readers_ms": spread([each for room in latencies for each in room.get(SLOW_READERS, ())]),
        "answered_per_s": sum(rates),
        "errors": dict(sum(map(Counter, errors), Counter())),
        "went_back": sum(went_back),
    }


class Forecasters:
    def __init__(self, gateways, scenario, share, shares):
        context = multiprocessing.get_context("spawn")
        self._pipes, self._processes = [], []
        for index in range(PROCESSES):
            ours, theirs = context.Pipe()
            numbers = range(share, CLIENTS, shares)[index::PROCESSES]
            self._processes.append(
                context.Process(target=work, args=(gateways, scenario, numbers, theirs), daemon=True)
            )
            self._processes[-1].start()
            self._pipes.append(ours)

    def has_failed(self):
        return not all(process.is_alive() for process in self._processes)

    def query_stats(self, wait_s):
        """Ends the load. Returns every process's stats, or None if one gives none, as before the first tick."""
        with suppress(OSError, EOFError):
            for pipe in self._pipes:
                pipe.send(None)
            if all(pipe.poll(wait_s) for pipe in self._pipes):
                return [pipe.recv() for pipe in self._pipes]
        return None

    def finish(self):
        if query_stats := self.query_stats(TIMEOUT_S):
            return merge(query_stats)
        raise RuntimeError("a process of the forecasters gave no stats")

    def kill(self):
        for process in self._processes:
            process.kill()
            process.join()
