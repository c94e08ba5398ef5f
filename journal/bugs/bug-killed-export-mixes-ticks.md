# A killed export left files of two ticks

Found by a model that tested suspected losses. An export was killed as its first file moved into a folder that had an
older export.

**Cause.** The files replaced the old ones one by one.

**Fix.** All the old files go before the first new one moves in. The folder cannot be exchanged whole, since it may hold
the user's other files. Two exports at once can still mix where the folder cannot be locked.

**Test.** `test_an_export_that_is_killed_leaves_no_file_of_the_older_tick_beside_a_new_one`.
