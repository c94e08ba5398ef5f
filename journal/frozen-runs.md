# Old run folders are kept as test data

**Problem.** Stored data must open in every later release, and the storage format was about to change. The tests of upgrades only patched the build id of the current program, so they could not see a change of format.

| option | against it |
| --- | --- |
| build the release in each test run | thousands of processor seconds, and it needs the history |
| keep only encoded entries and chunks | it misses etcd's folders, the owner files and the scenario's copy |
| **keep whole folders** | their size, which is small once the 64 MB that etcd reserves for each file of its log are holes |

A cluster's folders hold its machines' addresses, so each frozen cluster has loopback addresses of its own. Its keys are left out, and the test makes new ones as an operator would.

A killed run cannot be checked against a new build, so its upgrade is forced. The killed wildfire run is only verified and exported: if the model changes, the replay of its unsaved ticks raises the alarm.

**Wrong guesses.** An archive is due after 1,024 entries or 2 MiB. Waiting for the entries took four minutes and 1.3 MB for one run, and needless `resume`s were little quicker.
Large, repetitive inputs get there within a minute, and compress well.
