# After an upgrade, the retry of a large input was refused

**Found by** a model that tested upgrades.

**How it showed.** 1e806276 had applied a large observation. After a forced upgrade, the same key and bytes got 409, or 400.

**Cause.** A gateway condenses such a body before the key is looked up, and the leader compares the results. The new model condenses otherwise, and refuses more.

**Fix.** If another build has logged that key, the gateway answers with its tick, and condenses nothing. That is so for an input up to the first tick of the present build.

**Test.** `test_retry_after_upgrade.py`.

**Cost.** The log has no hash of the body, so another large body with such a key gets the old tick instead of 409.

**What is left.** An upgrade that is forced after a crash begins after the saved tick. The log does not say which build took the later inputs, so those are still compared.
To know them by their keys alone would hide every reuse of a key for the rest of the run.
