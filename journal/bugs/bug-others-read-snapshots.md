# Other users read a run's snapshots, scenario and logs

**Found by** a model that tested the clients and gateways.

**How it showed.** With a umask of 022, `nobody` computed the run's next tick from its snapshot.

**Cause.** Those folders were made with 0755.

**Fix.** Each folder that a run fills by itself is private: logs, the scenario's copy, a branch's beginning, each snapshot of a series, and the cache of imports. Snapshots that exist already keep their mode.

**Test.** `test_what_a_run_writes_by_itself_is_closed_to_other_users`.
