# An export ignored Ctrl-C, and left the run paused if it was then killed

**How it showed.** While a large export waited for a gateway, Ctrl-C did nothing for up to four minutes. `kill -9` ended it, and the run stayed paused. Found by a tester of the clients.

**Cause.** The export holds signals back so that it can lift its pause, and looked for them only between two pieces of the grid. Nothing but the export knew the pause's holder.

**Fix.** Its requests look for a signal as they wait. After one, the request that is under way gets 3 s, and so does the lifting of the pause. Before it pauses, the export forks a `LastWill`: a process in a session
of its own, which lifts that pause if the export ends without having done so. It tries for two minutes. It lifts the pause again after 10 s, since a gateway goes on repeating
a pause that it could not confirm, and that may arrive last.

**Tests.** `tests/cluster/test_ended_export.py`.

**Cost.** A large export has one more process, which may outlive it by a little over two minutes. Once the grid has been read, a signal still waits for the files to be written.
An export that [loses its machine](bug-export-leaves-the-run-paused.md) still leaves the run paused.

**Since then** an export [no longer pauses the run](../snapshots.md), so this code, its tests and what was still open are gone.
