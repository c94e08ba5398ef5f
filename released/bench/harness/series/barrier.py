"""Keeps the machines in step. Each holds one connection to the timing client, which carries lines of JSON.

A machine says `hello` once, `ready` whenever nothing of a run is left on it, and `failed` if it cannot do its part. The
client says `start` with the number of a run in the plan, and `fault` with the place of one of that run's faults. Then it says
`measure`, which each machine answers with `measuring` and later `measured`, then `stop`, and at last `end`. No path or command
is ever sent.
"""

import json
import queue
import socket
import threading
import time
from contextlib import suppress

LOST = {"say": "lost"}
SEND_TIMEOUT_S = 60
CONNECTION_LOST = "the connection to it is lost"
# A machine that has not said `measuring` after this long has vanished.
ACKNOWLEDGE_WITHIN_S = 10


class Connection:
    def __init__(self, connected):
        self.socket = connected
        self._unread = b""
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    @staticmethod
    def dial(address, wait_s):
        deadline = time.monotonic() + wait_s
        while True:
            try:
                return Connection(socket.create_connection(address, timeout=5))
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def send(self, say, **details):
        """A broken connection is left for receive() to report."""
        with suppress(OSError):
            if self.socket.gettimeout() is not None:
                # The last receive() may have left a timeout that is too short for a long message.
                self.socket.settimeout(SEND_TIMEOUT_S)
            self.socket.sendall(json.dumps({"say": say, **details}).encode() + b"\n")

    def receive(self, timeout_s=None):
        """The next message, LOST if there will be no more, or None after the timeout."""
        try:
            self.socket.settimeout(timeout_s)
            while b"\n" not in self._unread:
                more = self.socket.recv(1 << 16)
                if not more:
                    return LOST
                self._unread += more
            line, self._unread = self._unread.split(b"\n", 1)
            return json.loads(line)
        except socket.timeout:
            return None
        except (OSError, ValueError):
            return LOST


class Barrier:
    """The client's side. Machines go by their indices."""

    def __init__(self, address, identity):
        self._identity = identity
        self._listener = socket.create_server(address, backlog=1024)
        self._heard = queue.Queue()
        self._connections = {}
        self._ready = set()
        self._given_up_on = set()
        self._measuring, self._measured = set(), {}
        threading.Thread(target=self._accept, daemon=True).start()

    def await_ready(self, machines, wait_s):
        """Returns those that are not ready. One that is lost, or was too late before, is not waited for again."""
        deadline = time.monotonic() + wait_s
        while set(machines) - self._ready - self._given_up_on and time.monotonic() < deadline:
            self.failure(machines, 0.1)
        while not self._heard.empty():
            self.failure(machines, 0)
        absent = sorted(set(machines) - self._ready)
        self._given_up_on.update(absent)
        return absent

    def measure(self, machines, wait_s):
        """Has the machines take their last measurements, and returns the answers of those that gave one."""
        self._measuring, self._measured = set(), {}
        self.tell(machines, "measure")
        deadline = time.monotonic() + ACKNOWLEDGE_WITHIN_S
        while set(machines) - self._measuring - self._given_up_on and time.monotonic() < deadline:
            self.failure(machines, 0.1)
        self._given_up_on.update(set(machines) - self._measuring)
        deadline = time.monotonic() + wait_s
        while set(machines) - set(self._measured) - self._given_up_on and time.monotonic() < deadline:
            self.failure(machines, 0.1)
        return dict(self._measured)

    def failure(self, machines, timeout_s):
        """Takes in one message. Returns (index, reason) if it means that one of these machines has failed."""
        try:
            index, connection, message = self._heard.get(timeout=timeout_s)
        except queue.Empty:
            return None
        if message["say"] == "ready":
            self._connections[index] = connection
            self._ready.add(index)
            self._given_up_on.discard(index)
            return None
        if self._connections.get(index) is not connection:
            return None
        if message["say"] == "measuring":
            self._measuring.add(index)
            self._given_up_on.discard(index)
            return None
        if message["say"] == "measured":
            self._measured[index] = message
            return None
        if message is LOST:
            self._ready.discard(index)
            self._given_up_on.add(index)
        return (index, message.get("reason", CONNECTION_LOST)) if index in machines else None

    def tell(self, machines, say, **details):
        """The machines count as busy until they say that they are ready again."""
        self._ready -= set(machines)
        self.say(machines, say, **details)

    def say(self, machines, say, **details):
        for index in machines:
            self._connections[index].send(say, **details)

    def end(self):
        self._listener.close()
        for connection in self._connections.values():
            connection.send("end")

    def _accept(self):
        with suppress(OSError):
            while True:
                connection = Connection(self._listener.accept()[0])
                threading.Thread(target=self._listen_to, args=[connection], daemon=True).start()

    def _listen_to(self, connection):
        message = hello = connection.receive()
        if hello.get("identity") != self._identity:
            return connection.socket.close()
        while message is not LOST:
            message = connection.receive()
            self._heard.put((hello["index"], connection, message))
