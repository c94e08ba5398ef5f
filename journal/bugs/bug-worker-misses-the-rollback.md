# A worker that did not hear the leader halted the next recovery

**How it showed.** In a transcript, the leader's messages to one worker were lost, while its heartbeats arrived. The run went on, with
the schedule reaching it through its neighbours. Then another worker died. The rollback gave the deaf worker tiles, and the run
halted for as long as the fault lasted, although the rest could do without it. Found by a second reader of an earlier fix.

**Cause.** `Blockage` timed only the waits for the stores and for other workers, and only heard workers of the current generation.

**Fix.** It also times a worker that is in the roster and has not heard of the generation, or of what to load. After 25 s that worker is
left out, as one that cannot load is. Nobody is blamed if most workers are in that state.

**Tests.** Transcripts 91 and 92 fail without the fix. Transcript 93 checks that a leader whom nobody hears evicts nobody.

**Cost.** A second rollback, after 25 s. `slow_machines` has the new cause `leader_unheard`.
