# A refused launch closed the folder that it named

**Found by** a model that read the fixes to amending.

**How it showed.** A refused `up --dir` or `node --data` took other users' access away. An accepted `up` overwrote a file named `workers`.

**Cause.** The mode was changed before any check, and the note had a name that people use for lists of hosts.

**Fix.** A folder that is there is closed once the checks have passed. The note is `tickgrid-workers`.

**Cost.** None. An accepted launch still closes its folder, whatever else that holds.

**Test.** `test_a_refused_launch_closes_no_folder`.
