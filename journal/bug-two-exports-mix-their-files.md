# Two exports into one folder left files of two ticks

**How it showed.** Two exports of a live run were begun together with the same `--out`. In 2 of 80 pairs both reported success, and the folder held files of both
ticks. Found by a tester of the clients.

**Cause.** Each moved its finished files in one by one, and the two could interleave.

**Fix.** An export locks the folder before it moves the first file, and holds it until it exits.

**Test.** `test_two_exports_into_one_folder_leave_the_files_of_one`.

**Cost.** Anybody who can read the folder can lock it. So an export waits for at most 30 s, and then goes on as before. It does so at once where there are no locks.
