# After an upgrade, the retry of a large input was refused

**Found by** a model that tested upgrades.

**How it showed.** 1e806276 had applied a large observation. After a forced upgrade, the same key and bytes got 409, or 400.

**Cause.** A gateway condenses such a body before the key is looked up, and the leader compares the results. The new model condenses otherwise, and refuses more.

**An attempt, which was undone.** If another build had logged that key, the gateway answered with its tick, and condensed nothing. The retry then got its old answer.
But the log has no hash of the body, so another large body with such a key was acknowledged too, and never applied. That silent loss is worse than a wrong refusal.

**Fix.** The log keeps the hash of the body beside the last of its parts. A gateway looks the key up before it condenses. If the hash is the same, it repeats the logged input,
and the leader answers as for any retry. Another body is condensed and compared as before, so none is acknowledged by its key alone.

**Cost.** A large input with a key waits for one more round trip to the leader.

**Inputs without a hash.** The stores' copy of the inputs left the hash out, so a rescue from the stores alone brought the bug back. They now keep it, at 8 bytes for each such input.

The stores of 3dd28d8b have none, so a rescue or an amendment now takes the hashes from etcd, if that can still be started.

Inputs that d4218dbd logged, or that were rescued from such stores with no etcd, still have none. Their retries are condensed without the newer rules, and are acknowledged if the result is the same.
Otherwise the body is gone, and nothing can tell a retry from another input. The answer used to be that the input was invalid, or that the key belonged to another.
It is now a 409 that names the tick of the key's input, and says that a retry has been applied. Answering 200 would be the silent loss above.

**Why nothing can do better.** Take a body A that the old build condensed to the logged input, and a body B that it would have condensed to another. This build refuses both, or condenses both to something else.
The log is the same whichever is sent now. A must get 200 and B must not, and only the old build's condenser tells them apart. That is a part of the old model, which a forced upgrade has replaced.

**Test.** `test_the_retry_of_a_large_input_keeps_its_answer`, with a build that is patched to refuse the body: on the same run, a branch and a rescue, with the hash and without.
