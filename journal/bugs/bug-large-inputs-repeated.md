# A gateway repeated large inputs while they were on their way

**How it showed.** The simulator's new checker `no-pile-up` objected in the first seed of `--large-inputs`. A gateway may hold 256 inputs of 64 KiB, and sent
each twice a second, which is nearly three times what a link of 100 Mbit/s carries. Found by a sweep of the simulator.

**Cause.** Every command was repeated on a timer, since a repeat also asks for an answer that was lost.

**Fix.** An input of over 4 KiB is sent again only to a new leader, or after its link has broken. The leader sends its answer again when its own link breaks.

**Tests.** `LargeLog.ALargeInputIsSentOnceAndItsAnswerAgainAfterABreak`, and the planted bug `input-on-a-timer`.

**Cost.** None.

The checker allows two copies. A worker that asks for an entry while its broadcast is on the way is sent that entry once more.

**One more case.** A leader that woke from a stall announced a large entry, and then answered the heartbeats that had queued up, which said that the entry was missed.
With a broken link among them, one worker was sent it three times. A large entry is now repeated only once it is a heartbeat old, whatever the worker says, which delays
one that was really missed by up to half a second. Seed 72 of `simulate --large-inputs` failed `no-pile-up` without this.
That has since become [three heartbeats](bug-large-inputs-on-a-slow-link.md). Seed 65 then showed a third copy in the image of a restart. While large news is on its way to any worker, a restart is now told to each worker by itself.
