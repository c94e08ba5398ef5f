# A save could name a tick older than one that the client had seen

**How it showed.** After a takeover, a save was answered at once with tick 10, although the same gateway had published tick 12.
Found by the outside audit and by the review of b246a04.

**Cause.** The new leader took the last recorded tick for the last published one. By reading, a deposed leader could answer in the
same way, since it knew nothing of its successor.

**Fix.** A save waits for every tick that an earlier leader may have published. No command is answered until a write to etcd that
began after it came has been confirmed.

**Test.** Transcript `70-save-after-takeover`. The simulator's clients now check every save against what they have seen.

**Cost.** Just after a takeover a save waits for the old ceiling, which is up to about 4 s of ticks. Every answer waits for a
write to etcd, so none is given without etcd. `CommandReply` has a term.

**The wait for a write gave a wrong answer of its own.** The answer was worked out afresh until the write succeeded. While etcd
stalled, a worker that was drained left and was forgotten, and its drain was then refused with "there is no worker". An answer now
stands once it is known. Transcript `90-drain-while-etcd-stalls` fails without that.
