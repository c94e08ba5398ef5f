"""Makes sure that no process outlives the machine's part of a series."""

import signal

from ..network import call_libc

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36


def die_with_parent():
    call_libc("prctl", PR_SET_PDEATHSIG, signal.SIGKILL)


def adopt_orphans():
    call_libc("prctl", PR_SET_CHILD_SUBREAPER, 1)
