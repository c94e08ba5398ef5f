# The documents contradicted each other, and had dropped promises

**Found by** a model that listed the promises of 1e806276, and compared them with those of 897f3e2.

**Cause.** A fact stood on several pages, and a change mended one. [Shortening the manual](../a-shorter-manual.md) dropped others.

**Fix.** Each was settled by reading the code, or the account of its fix. Where the program breaks a guarantee, that stands, and the breach is [a known issue](../../docs/known-issues.md).

| | the question | verdict |
| --- | --- | --- |
| 1 | Is `/openapi.json` complete? | Yes, [now](bug-openapi-lacks-members.md). |
| 2 | May overlapping queries go back? | Yes. `/openapi.json` already speaks only of answers from before the query was sent. |
| 3 | Does `snapshot --stores` exit 0 only with every input? | Not with old folders, and [no program could](bug-equally-old-folders.md). Listed. |
| 4 | Does losing an input take most of the stores' disks? | No. The guarantees are right, and the README links to their cases. Listed. |
| 5 | Does a minority of full disks stop nothing? | Guarantee 14 stands. From 16 stores on, the quorum of three fifths breaks it for 20 s. Listed. |
| 6 | Are all links encrypted? | Yes, [now](bug-local-links-in-the-clear.md). |
| 7 | Is nothing open without `--insecure`? | `--open-metrics` opens the metrics (`MachineRoles`), as at 897f3e2. The page says so at its top. |
| 8 | Does a change of leader delay no tick? | Guarantee 25 stands, and its other breaches are listed. A standby acts after 0.3 s of the 0.7 s (`kFastTakeover`). |
| 9 | Does no tick wait with two replicas? | In a paced run, as guarantee 31 says. The waits for a drop and before a pairing are listed. |
| 10 | Does a requeued job take any nodes? | Only with a final snapshot. Otherwise it would lose inputs. |
| 11 | Which old folders convert? | Versions 2 to 6 (`old_run.cpp`). The tests have 2, 5 and 6. From 9 on they resume. |
| 12 | Does a forced build halt on an unsaved tick, or replace it? | It [now replaces them all](bug-forced-upgrade-halts.md), as both pages say. |
| 13 | What share does a slow machine keep? | An eighth if it should go but cannot be spared, and all if it is only named (`Quarantine::tighten`). |
| 14 | Does an overdue checkpoint cost 2 s or 3 s? | It adds up to 2 s (`kLongestClaim`) to a tick that is late already. The whole gap was 3 s. |
| 15 | When does an input show? | Within 0.9 s, and half a second more with two replicas. The 3.3 s of a takeover is listed. |
| 16 | Is a refusal for ever? | Yes, [now](bug-old-refusal-forgotten.md). It is of a key and its JSON (`RefusedInput`), so another body is another input. |
| 17 | Is an ambiguous file refused? | Yes, now, for [hours](bug-days-pass-for-hours.md) and [units](bug-plausible-values-gave-units.md). [Slips with no sign](bug-slips-without-a-sign.md) are listed. |
| 18 | Does an unpaced run keep a spare? | No (`workers_beside_heirs`). |
| 19 | Is the fine print of today? | It now says so. It was read against the manual, and five lines were corrected. Not every figure was traced to the code. |

**Put back**, since the code or a test still has each:

| page | promises |
| --- | --- |
| limits, sizing | the retries after five rollbacks; the 7.5 s for which a checkpoint yields; when spares join and leave |
| performance | a new tick within 8 s of a kill, which was not measured again |
| wildfire | the accuracies, the smoke's convergence and fuzzed inputs; overviews, blended codes, scale and offset, the cache, dates by other names; exports that take turns and delete overviews |
| snapshots | what `verify` compares |
| HTTP, security, getting started | the stream's comment; a save before the first tick; denying an epoch; TLS 1.3; a map that loads nothing from elsewhere |

The changelog of 1e806276 gained the step for live winds, now that the fire may run only 21 cells in a tick.

**A branch keeps later inputs, as it should.** A model that tested the stores found that `snapshot --tick 5` has an input of tick 30, though the guarantees let "a branch from before it" take an input back.
The documents of 1e806276 give a snapshot "every input", and a branch lacks only those "that came after its snapshot". So what counts is when the snapshot is taken.
Dropping the later ones would lose acknowledged inputs wherever the program itself advises `--tick`: to finish an interrupted backup, or to compute a lost chunk again. `test_history.py` has both cases.

**Test.** None compares one page with another. `test_http.py` checks `/openapi.json`, `test_bounds.py` the routes, and `test_deploy.py` the links.
