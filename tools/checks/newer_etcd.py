"""The etcd that `make test-build` unpacks, for machines whose own is 3.4."""

from pathlib import Path

NEWER_ETCD = Path.home() / ".cache" / "tickgrid-etcd-3.5" / "etcd"


def why_no_newer_etcd() -> str:
    """It is empty if that etcd is there."""
    if NEWER_ETCD.exists():
        return ""
    note = NEWER_ETCD.with_name("why-not")
    return f"there is no etcd 3.5: {note.read_text().strip() if note.exists() else 'run `make test-build`'}"
