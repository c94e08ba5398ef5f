# An export that was killed left its draft for good

**Found by** a model that [audited the source](../audit-of-the-finished-source.md#the-last-build).

**How it showed.** A folder `.unfinished-*`, as large as the results, stayed beside them.

**Cause.** An export could not tell a dead one's draft from that of one which was still at work.

**Fix.** Each holds a lock on a file in its draft, and begins by removing the same user's drafts whose locks it can take. On a file system without locks nothing is removed.

**Test.** `test_an_export_removes_the_drafts_of_those_that_were_killed_and_no_others`.

**Cost.** Where locks are local to each machine, an export may remove the draft of another machine's, into the same folder at the same time. That one then fails, and changes nothing.
