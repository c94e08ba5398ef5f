# After an upgrade, the retry of a large input was refused

**Found by** a model that tested upgrades.

**How it showed.** 1e806276 had applied a large observation. After a forced upgrade, the same key and bytes got 409, or 400.

**Cause.** A gateway condenses such a body before the key is looked up, and the leader compares the results. The new model condenses otherwise, and refuses more.

**An attempt, which was undone.** If another build had logged that key, the gateway answered with its tick, and condensed nothing. The retry then got its old answer.
But the log has no hash of the body, so another large body with such a key was acknowledged too, and never applied. That silent loss is worse than a wrong refusal.

**What is left.** A hash of the body in the log would mend later upgrades, but not the one from 1e806276. A test needs two builds whose models condense differently, and there is none.
