# Every local user could read a superseded run

**Found by** a model that tested forecasts and their clients. After one `amend`, another user read the scenario, the inputs and the cells from `run/superseded/`.

**Cause.** Each part of a run's folder was closed by itself, and the new part was not.

**Fix.** The folder of an `up` and the data folder of a `node` are closed as a whole, at every start and at every amendment. A cluster's folder is not, since Prometheus reads its targets there. Its secret parts stay closed.

**Cost.** Other users no longer see `gateway.url` or `processes.json`. A `--dir` that exists already loses its permissions for the group and for others.

**Test.** `test_private_runs.py` searches the folders as another user after each command.
