# After an upgrade, the retry of a large input was refused

**Found by** a model that tested upgrades.

**How it showed.** 1e806276 had applied a large observation. After a forced upgrade, the same key and bytes got 409, or 400.

**Cause.** A gateway condenses such a body before the key is looked up, and the leader compares the results. The new model condenses otherwise, and refuses more.

**An attempt, which was undone.** If another build had logged that key, the gateway answered with its tick, and condensed nothing. The retry then got its old answer.
But the log has no hash of the body, so another large body with such a key was acknowledged too, and never applied. That silent loss is worse than a wrong refusal.

**Fix.** The log keeps the hash of the body beside the last of its parts. A gateway looks the key up before it condenses. If the hash is the same, it repeats the logged input,
and the leader answers as for any retry. Another body is condensed and compared as before, so none is acknowledged by its key alone.

**Cost.** A large input with a key waits for one more round trip to the leader.

**What is left.** Some inputs have no hash: those that d4218dbd or an earlier build logged, and those that were rescued from the stores alone. Their retries are condensed
without the newer rules, which mends a stricter reader, but not one that traces otherwise. The body is gone, so nothing can tell such a retry from another input.

**Test.** `test_the_retry_of_a_large_input_keeps_its_answer`, with a build that is patched to refuse the body.
