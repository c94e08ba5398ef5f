#!/usr/bin/python3
"""Prints the licence notices of the Go libraries inside Debian's etcd, for deploy/licences/etcd-server-libraries.

etcd is one static program. Debian lists the source packages that went into it, but installs none of their notices. So
this downloads one binary package of each, and takes its copyright file. Run it again when that list changes.
"""

import re
import subprocess
import tempfile
from pathlib import Path


def output(*command: str | Path, cwd: str | None = None) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, cwd=cwd).stdout


def binaries_by_source() -> dict[str, str]:
    """From apt's local lists. The Go source code is in the packages that end in -dev or -src, so those come first."""
    binaries: dict[str, list[str]] = {}
    for paragraph in output("apt-cache", "dumpavail").split("\n\n"):
        if fields := dict(re.findall(r"^(Package|Source): (\S+)", paragraph, re.MULTILINE)):
            binaries.setdefault(fields.get("Source", fields["Package"]), []).append(fields["Package"])
    return {
        source: min(names, key=lambda name: (name[-4:] not in ("-dev", "-src"), name))
        for source, names in binaries.items()
    }


def notice_of(binary: str) -> str:
    with tempfile.TemporaryDirectory() as folder:
        output("apt-get", "download", "-qq", binary, cwd=folder)
        output("dpkg-deb", "--extract", *Path(folder).glob("*.deb"), folder)
        return Path(folder, "usr/share/doc", binary, "copyright").read_text().strip()


def main() -> None:
    built_using = output("dpkg-query", "--show", "--showformat=${Built-Using}", "etcd-server")
    binaries = binaries_by_source()
    print("The licence notices of the libraries in etcd, from the Debian source packages that it was built from.")
    for source in re.findall(r"(\S+) \(", built_using):
        print(f"\n======== {source} ========\n\n{notice_of(binaries[source])}")


if __name__ == "__main__":
    main()
