"""The Python client, against scripted gateways where a real one would be hard to bring into the state."""

import json
import pickle
import socket
import threading
import time
import traceback
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from unittest.mock import patch
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
import tickgrid as client
from cluster import TIMEOUT_S
from fires import CALM, Landscape, write_scenario
from hotspot import steady_fire
from osgeo import osr

TOKEN = "3f9a1c77e0b24d58"


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def answer(self, code, document=None, **headers):
        self.send_response(code)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode() if document else b"")

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.keys.append(self.headers["Idempotency-Key"])
        self.answer(self.server.input_code, {"tick": 7, "detail": f"not for {self.headers['Authorization']}"})

    def do_GET(self):
        gateway, url = self.server, urlsplit(self.path)
        gateway.tokens.append(self.headers["Authorization"])
        if gateway.moved_to:
            return self.answer(302, Location=gateway.moved_to + self.path)
        if url.path != "/v1/ticks":
            return self.answer(200, gateway.status | {"ticks": gateway.status["last_tick"] + 1, "place": gateway.place})
        self.answer(200)
        first = int(parse_qs(url.query).get("from", [gateway.held[-1]])[0])
        with suppress(OSError):
            while first in gateway.held:
                self.wfile.write(b'data: {"tick": %d}\n\n' % first)
                first += 1
            while gateway.status["state"] != "finished" and not gateway.closed.wait(0.02):
                self.wfile.write(b": keep-alive\n\n")
                gateway.on_keep_alive()


class Gateway(ThreadingHTTPServer):
    """It streams the ticks that it has `held`, whatever its status says."""

    def __init__(self, held=range(10), input_code=200, moved_to=None, place=None, **status):
        super().__init__(("127.0.0.1", 0), Handler)
        self.status = dict(state="running", reason="why", run="a", tick=9, last_tick=9, leader=0, alarm=None) | status
        self.held, self.input_code, self.moved_to, self.place = held, input_code, moved_to, place
        self.keys, self.tokens, self.closed, self.on_keep_alive = [], [], threading.Event(), lambda: None
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_):
        self.closed.set()
        self.shutdown()
        self.server_close()


@pytest.fixture
def gateway():
    with ExitStack() as stack:
        yield lambda **how: stack.enter_context(Gateway(**how))


def ticks_of(records):
    """Fails if they do not end."""
    outcome = []

    def follow():
        try:
            outcome.append([record["tick"] for record in records])
        except Exception as error:
            outcome.append(error)

    thread = threading.Thread(target=follow, daemon=True)
    thread.start()
    thread.join(30)
    assert outcome, "ticks() neither returns nor raises"
    if isinstance(outcome[0], Exception):
        raise outcome[0]
    return outcome[0]


def test_a_token_is_taken_as_its_file_has_it(gateway):
    one = gateway()
    client.Run(one.url, token=TOKEN + "\n").status()
    assert one.tokens == [f"Bearer {TOKEN}"]


def test_a_connection_is_kept_until_the_gateway_closes_it_and_is_not_shared_with_a_child(gateway, monkeypatch):
    class Lasting(Handler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            peers.append(self.connection)
            self.answer(200, document := {"leader": 0}, **{"Content-Length": len(json.dumps(document))})

    one, peers = gateway(), []
    one.RequestHandlerClass = Lasting
    monkeypatch.setattr(client.keep_alive, "LONGEST_IDLE_S", TIMEOUT_S)
    run = client.Run(one.url, patience_s=TIMEOUT_S)
    run.status(), run.status()
    peers[0].shutdown(socket.SHUT_RDWR)
    run.status(), run.status()
    with patch("os.getpid", return_value=0):
        run.status()
    assert [peers.index(peer) for peer in peers] == [0, 0, 2, 2, 4]


def test_no_error_holds_the_token(gateway):
    url = gateway(input_code=403).url
    mistakes = [(url, f"{TOKEN}\nmore"), (url, f"{TOKEN}€"), (TOKEN, url), (f"http://me:{TOKEN}@head", None)]
    for urls, token in [*mistakes, (url, TOKEN)]:
        with pytest.raises(Exception) as raised:
            client.Run(urls, token, patience_s=5).wind(3, 40)
        assert TOKEN not in "".join(traceback.format_exception(raised.value)) + repr(raised.value)


def test_a_redirect_does_not_get_the_token(gateway):
    stranger = gateway()
    with pytest.raises(client.Refused):
        client.Run(gateway(moved_to=stranger.url).url, TOKEN).status()
    assert not stranger.tokens


def test_an_input_whose_fate_is_unknown_is_sent_again_with_its_key(gateway):
    for method, arguments in dict(ignite=(1, 2), firebreak=([(1, 2), (3, 4)],), wind=(3, 40), send=({},)).items():
        one = gateway(input_code=503)
        with pytest.raises(client.Unavailable) as raised:
            getattr(client.Run(one.url, patience_s=0.5), method)(*arguments)
        one.input_code = 200
        assert getattr(client.Run(one.url), method)(*arguments, key=raised.value.key) == 7
        assert set(one.keys) == {raised.value.key}


def test_a_key_may_be_zero(gateway):
    one = gateway()
    client.Run(one.url).send({}, key=0)
    assert one.keys == ["0"]


def test_an_input_that_one_gateway_may_have_taken_is_not_called_refused_by_another(gateway):
    with pytest.raises(client.Unavailable):
        client.Run([gateway(input_code=503).url, gateway(input_code=401).url], patience_s=2).wind(3, 40)


def test_ticks_begin_at_the_latest_though_the_status_does_not_know_it_yet(gateway):
    assert ticks_of(client.Run(gateway(tick=None).url).ticks()) == [9]


CANNOT_SERVE = [dict(leader=None, tick=4), dict(alarm="a fork", tick=4), dict(tick=9)]


@pytest.mark.parametrize("trouble", CANNOT_SERVE)
def test_ticks_leave_a_gateway_that_cannot_serve(gateway, trouble):
    first = gateway(held=range(5), tick=4)
    first.on_keep_alive = lambda: first.status.update(trouble)
    assert ticks_of(client.Run([first.url, gateway().url]).ticks(0)) == list(range(10))


@pytest.mark.parametrize("trouble", CANNOT_SERVE)
def test_ticks_give_up_if_no_gateway_can_serve(gateway, trouble):
    with pytest.raises(client.Unavailable):
        ticks_of(client.Run(gateway(held=range(5), **trouble).url, patience_s=1).ticks(0))


def test_ticks_wait_for_a_paused_run_beyond_their_patience(gateway):
    one, quiet_moments = gateway(held=range(5), tick=4, state="halted"), iter(range(200))

    def resume_in_the_end():
        if next(quiet_moments, None) is None:
            one.held = range(10)
            one.status.update(tick=9, state="finished")

    one.on_keep_alive = resume_in_the_end
    assert ticks_of(client.Run(one.url, patience_s=3).ticks(0)) == list(range(10))


def test_the_status_is_that_of_a_gateway_which_hears_the_leader(gateway):
    assert client.Run([gateway(leader=None, tick=4).url, gateway().url]).status()["tick"] == 9


def test_ticks_do_not_run_on_into_another_run(gateway):
    one = gateway(held=range(5), tick=4)
    one.on_keep_alive = lambda: one.status.update(run="b", tick=9)
    with pytest.raises(client.Refused, match="another run"):
        ticks_of(client.Run(one.url).ticks(0))


@pytest.mark.parametrize("last_tick", [6, 14])
def test_ticks_end_where_the_run_now_ends(gateway, last_tick):
    one = gateway(held=range(5), tick=4)

    def resume():
        one.held = range(last_tick + 1)
        one.status.update(tick=last_tick, last_tick=last_tick, state="finished")

    one.on_keep_alive = resume
    assert ticks_of(client.Run(one.url).ticks(0)) == list(range(last_tick + 1))


def test_a_run_keeps_its_name_when_it_is_resumed_and_no_other_has_it(up, tmp_path):
    scenario = steady_fire(ticks=1_000_000).write(tmp_path)

    def name_in(folder):
        cluster = up(scenario, 1, name=folder)
        run = cluster.await_state("running")["run"]
        cluster.stop()
        return run

    assert name_in("one") == name_in("one") != name_in("another")


@pytest.mark.parametrize(
    "crs, west, north, width, height",
    [
        ("EPSG:5070", -2_120_000, 1_930_000, 3333, 667),
        ("EPSG:5070", -2_120_000, 1_930_000, 40, 30_000),
        ("EPSG:32660", 690_000, 5_800_000, 2000, 2000),  # across longitude 180
        ("EPSG:3413", -20_000, 20_000, 2000, 2000),  # around the pole
    ],
)
def test_a_longitude_and_latitude_is_placed_on_a_landscape_of_any_shape(
    gateway, tmp_path, crs, west, north, width, height
):
    land = Landscape(tmp_path)
    to_degrees = osr.CoordinateTransformation(land.crs(crs), land.crs("EPSG:4326"))

    def lon_lat(x, y):
        return to_degrees.TransformPoint(west + 30 * x, north - 30 * y)[:2]

    mesh = [lon_lat(x, y) for y in np.linspace(0, height, 17) for x in np.linspace(0, width, 17)]
    run = client.Run(gateway(place=dict(width=width, height=height, lon_lat=np.round(mesh, 9).tolist())).url)
    for cell in np.random.default_rng(1).random((50, 2)) * (width, height):
        assert run.cell_at_lon_lat(*lon_lat(*cell)) == pytest.approx(tuple(cell), abs=0.01)
    with pytest.raises(ValueError, match="far outside"):
        run.cell_at_lon_lat(10, -40)


def test_a_longitude_and_latitude_is_placed_on_the_largest_made_up_landscape(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=500_000)
    cluster = up(write_scenario(tmp_path, 100_000, landscape=landscape, weather=CALM, ignitions=[], tick_s=1), 1)
    land = Landscape(tmp_path)
    point = osr.CoordinateTransformation(land.crs("EPSG:3857"), land.crs("EPSG:4326")).TransformPoint(3e5, -3e5)
    run = client.Run(cluster.gateway.url, patience_s=TIMEOUT_S)
    assert run.cell_at_lon_lat(*point[:2]) == pytest.approx((10_000, 10_000), abs=0.01)
    x, y = run.cell_at_lon_lat(0.1, -0.2)
    window = run.window(x, y, 3, 2)
    assert (list(window.column), list(window.row)) == ([371, 372, 373], [742, 743])


@pytest.mark.parametrize("place", range(4))
def test_silent_gateways_do_not_stretch_the_patience(gateway, monkeypatch, place):
    """The clock moves only by the time that the client would have waited."""

    def wait_in_vain(request, timeout):
        if request.full_url.startswith(leaderless):
            return really_open(request, timeout=TIMEOUT_S)
        clock.sleep(timeout)
        raise TimeoutError

    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now, sleep=lambda s: setattr(clock, "now", clock.now + s))
    monkeypatch.setattr(client.connection, "time", clock)
    # Probes go by the real clock. They would start a second wait beside the first, and this clock would add the two.
    monkeypatch.setattr(client.connection, "PROBE_INTERVAL_S", TIMEOUT_S)
    leaderless = gateway(leader=None, tick=None).url
    run = client.Run([leaderless if each == place else f"http://silent-{each}" for each in range(4)], patience_s=60)
    really_open, run._connection._opener.open = run._connection._opener.open, wait_in_vain
    with pytest.raises(client.Unavailable):
        next(run.ticks())
    assert clock.now < 65


def test_a_refusal_can_leave_a_process_of_a_pool(gateway):
    with pytest.raises(client.Refused) as raised:
        client.Run(gateway(input_code=400).url).send({}, key="mine")
    copy = pickle.loads(pickle.dumps(raised.value))
    assert (copy.status, copy.key, str(copy)) == (400, "mine", str(raised.value))


def test_the_ticks_of_a_branch_begin_at_its_first(gateway):
    branch = gateway(held=range(5, 10), origin=dict(run="trunk", tick=4))
    assert ticks_of(client.Run(branch.url, patience_s=5).ticks(0)) == [5, 6, 7, 8, 9]


def test_a_learnt_address_that_leads_elsewhere_refuses_nothing(gateway):
    stranger = gateway(moved_to="http://127.0.0.1:1")
    run = client.Run(gateway(other_gateways=[stranger.url]).url)
    run.status()
    run._connection.turn_to_next()
    assert run.status()["run"] == "a" and stranger.tokens


def test_an_input_is_not_sent_to_every_gateway_because_the_link_is_slow(gateway):
    class Distant(Handler):
        def answer(self, *what):
            time.sleep(3 if self.command == "POST" else 0.5)
            with suppress(OSError):
                super().answer(*what)

    gateways = [gateway() for _ in range(3)]
    for one in gateways:
        one.RequestHandlerClass = Distant
    assert client.Run([one.url for one in gateways]).send({}) == 7
    assert [len(one.keys) for one in gateways] == [1, 0, 0]


def test_a_large_input_without_a_token_is_refused_at_once(machines, tmp_path):
    cluster = machines(steady_fire(3, radius=20).write(tmp_path), 3, tick_ms=0, threads=1)
    cluster.start(0, 1, 2, stay=True)
    cluster.await_status("the end", lambda now: now["state"] == "finished")
    run = client.Run(cluster.gateway.url, authority=str(cluster.credentials / "authority.pem"), patience_s=10)
    with pytest.raises(client.Refused, match="401"):
        run.send({"text": "x" * 20_000_000})


def test_a_refusal_does_not_quote_a_huge_request(up, tmp_path):
    landscape = dict(generate="uniform", fuel=102, side_m=3000)
    cluster = up(write_scenario(tmp_path, 1_000_000, landscape=landscape, weather=CALM, tick_s=1), 1)
    cluster.await_tick(1)
    with pytest.raises(client.Refused) as raised:
        client.Run(cluster.gateway.url).send(
            {"kind": "observed", "perimeter": [[[1, 1], [9, 1], [9, 9]]], "x" * 2_000_000: 1}
        )
    assert raised.value.status == 400 and len(raised.value.detail) < 5000


def test_ticks_do_not_end_where_a_launch_with_too_few_would(gateway):
    halted = gateway(held=range(5), state="halted", reason="raise --ticks", tick=None, last_tick=4, ticks_needed=10)
    with pytest.raises(client.Unavailable):
        ticks_of(client.Run(halted.url, patience_s=1).ticks(0))


def test_a_silent_stream_is_left_however_patient_the_client_is(gateway):
    class Rebooted(Handler):
        def do_GET(self):
            if not self.path.startswith("/v1/ticks") or not first.acquire(blocking=False):
                return super().do_GET()
            self.answer(200)
            self.server.closed.wait()

    one, first = gateway(), threading.Lock()
    one.RequestHandlerClass = Rebooted
    assert ticks_of(client.Run(one.url, patience_s=TIMEOUT_S).ticks(0)) == list(range(10))


def test_a_learnt_gateway_of_the_same_run_is_believed_though_its_refusal_names_no_run(gateway):
    learnt = gateway(input_code=413)
    run = client.Run(gateway(input_code=503, other_gateways=[learnt.url]).url, patience_s=30)
    with pytest.raises(client.Refused):
        run.send({})
