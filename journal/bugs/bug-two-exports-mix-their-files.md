# Two exports into one folder left files of two ticks

**How it showed.** Two exports of a live run were begun together with the same `--out`. In 2 of 80 pairs both reported success, and the folder held files of both
ticks. Found by a tester of the clients.

**Cause.** Each moved its finished files in one by one, and the two could interleave.

**Fix.** An export locks the folder before it moves the first file, and holds it until it exits.

**Test.** `test_two_exports_into_one_folder_leave_the_files_of_one`.

**Cost.** Anybody who can read the folder can lock it. So an export waits for at most 30 s, and then goes on as before. It does so at once where there are no locks.

**Without the lock.** That left the bug open on some file systems, so the lock has gone. An export now renames its folder of drafts to `.placing`, which fails while another's is there.
A plain `mkdir` would do as much, but after a kill it must either block the folder for good or be taken from an export that is only slow. Here every file comes and goes by a path within the
holder's own folder. After 10 s the next export moves that folder away, and the holder can then change nothing. See `test_an_export_that_stands_still_loses_its_turn_and_then_changes_nothing`.
