"""Every part of a URL is used or refused, and no URL is taken for a path."""

import re
import subprocess
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tickgrid as client
from cluster import TIMEOUT_S, TINY, tickgrid
from harness.local import ROOT


@contextmanager
def answering(*answers):
    """Gives its port, and the list of its requests. It repeats the last of its answers, each a status and a body."""
    requests = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            requests.append(f"{self.command} {self.path}")
            posts = sum(request.startswith("POST") for request in requests)
            status, body = answers[min(posts, len(answers) - 1)]
            self.send_response(status)
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield server.server_port, requests
        finally:
            server.shutdown()


def test_a_url_with_a_part_that_cannot_be_used_reaches_nobody():
    with answering((200, b'{"tick": 1}')) as (port, requests):
        for url in [
            f"http://me:secret@127.0.0.1:{port}",
            f"http://127.0.0.1:{port}/?run=secret",
            f"http://127.0.0.1:{port}/#secret",
            f"http://127.0.0.1:{port + 65536}",
            f"ftp://127.0.0.1:{port}",
        ]:
            done = tickgrid("pause", "--url", url)
            assert done.returncode == 2 and "URL" in done.stderr and "secret" not in done.stderr, url
            with pytest.raises(ValueError, match="URL"):
                client.Run(url)
    assert not requests


@pytest.mark.parametrize("words", ["resume", "pause", "drain 1", "trust-log", "forget gone"])
def test_a_proxys_own_page_confirms_no_order(words):
    with answering((200, b"<html>Please sign in</html>")) as (port, _):
        done = tickgrid(*words.split(), "--url", f"http://127.0.0.1:{port}")
    assert done.returncode == 1 and "has not confirmed" in done.stderr and not done.stdout


def test_an_order_is_repeated_while_a_proxy_cannot_reach_the_gateway():
    with answering((502, b""), (502, b""), (504, b""), (200, b'{"tick": 7}')) as (port, _):
        assert tickgrid("save", "--url", f"http://127.0.0.1:{port}").stdout == "saved tick 7\n"


def test_python_uses_the_environments_proxy_for_anything_but_loopback():
    with answering((200, b"{}")) as (proxy, proxied), answering((200, b"{}")) as (port, direct):
        urls = [f"http://127.0.0.1:{port}", f"http://localhost:{port}", "http://head.invalid"]
        program = f"import tickgrid; [tickgrid.Run([url]).model for url in {urls}]"
        variables = {"http_proxy": f"http://127.0.0.1:{proxy}", "PYTHONPATH": ROOT / "python"}
        subprocess.run([sys.executable, "-B", "-c", program], env=variables, check=True, timeout=TIMEOUT_S)
    assert (proxied, direct) == (["GET http://head.invalid/v1/model"], 2 * ["GET /v1/model"])


def test_no_option_for_a_path_takes_a_url(tmp_path):
    tried = []
    for command in re.findall(r"(?m)^  ([a-z][a-z-]+)  ", tickgrid("--help").stdout):
        for option in re.findall(r"(--[a-z-]+) (?:DIR|FILE|FOLDER)\b", tickgrid(command, "--help").stdout):
            done = tickgrid(command, option, "s3://fires/north", cwd=tmp_path)
            assert done.returncode == 2 and f"{option}: takes no URL" in done.stderr, (command, done.stderr)
            tried.append(f"{command} {option}")
    assert {"init --snapshots", "export --out", "snapshot --stores", "node --data"} <= set(tried)
    assert "takes no URL" in tickgrid("reference", "file:///fire.toml", cwd=tmp_path).stderr
    for url in "s3:/fires/north.jsonl", "/vsis3/fires/north.jsonl":
        assert "takes no URL" in tickgrid("reference", TINY, "--inputs", url, cwd=tmp_path).stderr
    assert not list(tmp_path.iterdir())


def test_the_cluster_file_takes_no_url_for_a_folder(tmp_path):
    assert tickgrid("init", TINY, "--dir", tmp_path, "--machines", "127.0.0.[1-3]").returncode == 0
    file = tmp_path / "cluster.toml"
    text = file.read_text()
    for edited, key in [
        (text.replace('# snapshots = "/shared/', 'snapshots = "gs://'), "snapshots"),
        (text + '[external_etcd]\nendpoints = ["127.0.0.1:1"]\ncredentials = "vault://etcd"\n', "credentials"),
    ]:
        file.write_text(edited)
        done = tickgrid("status", "--cluster", tmp_path)
        assert done.returncode == 2 and key in done.stderr and "takes no URL" in done.stderr, done.stderr
