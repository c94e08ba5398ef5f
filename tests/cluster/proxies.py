"""nginx and HAProxy with their defaults, in front of gateways. Each route's path is cut off on the way."""

import socket
import subprocess
from contextlib import contextmanager

from cluster import eventually
from harness.local import private_address


def nginx(folder, address, routes):
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    paths = "".join(f"{kind}_temp_path {folder}/{kind};" for kind in kinds)
    locations = "".join(f"location {path} {{ proxy_pass {url}/; }}" for path, url in routes.items())
    # In one process it runs as the test's user, whom a local run serves.
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; events {{}}"
        f"http {{ access_log off; {paths} server {{ listen {address}; {locations} }} }}"
    )
    return ["/usr/sbin/nginx", "-e", "stderr", "-c", folder / "nginx.conf"]


def haproxy(folder, address, routes):
    lines = ["defaults", "mode http", "timeout connect 5s", "timeout client 50s", "timeout server 50s"]
    lines += ["frontend all", f"bind {address}"]
    paths = sorted(routes, key=len, reverse=True)
    lines += [f"use_backend run{number} if {{ path_beg {path} }}" for number, path in enumerate(paths)]
    for number, path in enumerate(paths):
        lines += [f"backend run{number}", rf"http-request replace-path ^{path}(.*) /\1"]
        lines += [f"server gateway {routes[path].removeprefix('http://')}"]
    (folder / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    return ["/usr/sbin/haproxy", "-db", "-f", folder / "haproxy.cfg"]


@contextmanager
def serving(kind, folder, routes):
    """Gives the proxy's URL. `routes` has a gateway's URL for each beginning of a path."""
    address = private_address()
    host, port = address.split(":")

    def listens():
        assert process.poll() is None
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    with subprocess.Popen(kind(folder, address, routes)) as process:
        try:
            eventually("the proxy", listens)
            yield f"http://{address}"
        finally:
            process.kill()
