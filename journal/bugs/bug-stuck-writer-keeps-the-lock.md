# A writer of snapshots that is cut off or frozen costs `final`

**Found by** a model that tested the fixes of the endings (K158). 3dd28d8b has it too.

**How it shows.** One machine of five is cut from the others, but not from the folder of snapshots, and the run is then stopped. All nodes exit with 3 after 90 s, and there is no `final`. It is a race, which a short `--snapshot-every` makes likely.

**Cause.** That machine's periodic snapshot takes the folder's lock, and holds it for 120 s while it asks its own gateway, which has no leader. By reading, copying the records ahead takes the lock too, so a frozen writer can now do this with `--snapshot-every 0`.

**Open.** No fix has been tried. For the cut, a writer could take the lock only once it has an excerpt, and let go when no gateway tells of a leader. `tests/known_issues/test_stuck_writer.py` holds the lock as such a writer does.
