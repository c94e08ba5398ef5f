# Acknowledged inputs left the list while a save awaited its third copy

**Found by** a model that read [that fix](bug-saved-on-two-disks.md).

**How it showed.** In the simulator, what the log calls witnessed went back after a minute without a third copy. By reading, `/v1/inputs` and a snapshot then lacked acknowledged inputs.

**Cause.** Claims queue behind the waiting checkpoint. The 64th is replaced by each newer one, and until that was witnessed, the leader logged the 63rd.

**Fix.** The witnessed inputs and seal limit never fall below the log's.

**Test.** `LateThirdCopy.TakesBackNothingThatIsWitnessed`.
