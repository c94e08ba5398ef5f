# etcd 3.5, and the settings of an external etcd

**Problem.** etcd 3.4 had its last release in June 2026, and Debian 13 has only 3.5.16. `up` and `node` refused it, since [it had never been run](bugs/bug-untested-etcd-accepted.md).
With the check hidden, 45 of 49 cluster tests passed. The four that failed used `node`.

## What differs

| in 3.5 | so |
| --- | --- |
| Its peers' Unix socket has no TLS, though its URL says `unixs`. Our proxy spoke TLS to it, and no quorum formed. | That hop is plain, in both releases. The socket's folder is private, and the proxy has checked the peer's certificate. |
| A snapshot's record in the log also lists the members. | The reader allowed for that already. |
| Once every member has it, the cluster's version rises, and 3.4 will not start on its data. | `up` and the commands that read a run's folder refuse 3.4 if two databases say 3.5. One is not enough, since one flipped bit makes 3.5 of 3.4. |

A `node` has only one database, so it refuses nothing. Its member of 3.4 exits with "invalid downgrade", which is quoted. The supervisor takes that for bad data, and keeps the data
unless a leader can replace it. We added no clause for that: the member has no vote either way, and comes back once it has 3.5.

Releases of 3.5 before 3.5.16 are refused. The first could lose writes, and we could test no other. Nor could we test a later one, or 3.6, which stays refused.

## Where the tests get it

conda-forge had only 3.4.16. `tools/unpack_etcd` asks the machine's own Debian archive for Debian 13's package, with lists of its own, and apt checks the signature. That takes 8 s, once.
The program runs on Debian 12. The packages still hold the etcd of the machine that builds them, whose libraries' licence notices we have.

On 3.5.16, all 194 cluster tests that concern etcd passed at the first try, with forks, rot, refounding and the frozen folders among them. So did the unit tests of `src/etcd/`, and the five fault trials
whose machines have names. The other fault trials have not been run on it. The suite `etcd-3.5` keeps 13 of the cluster tests, since all would add over 750 core-seconds.

`test_etcd_releases.py` takes a run from 3.4 to 3.5, under `up` and one `node` at a time, with members that join from an empty disk in both releases.

## An external etcd

The manual asked for compaction and quick elections, and nothing checked either. The smallest run adds 4.7 kB a second, so etcd's defaults would fill it in about five days, and stop its other users too.

| option | verdict |
| --- | --- |
| compact it ourselves | No. That drops the history of every other program's keys. |
| read its flags from `/debug/vars` | No. A file or the environment can set them too. |
| refuse to run | No. Such runs work today, and the check takes over a minute. |
| judge by what it does, and say so | Chosen. |

A revision that can still be read 72 s after it was outdated shows too long a retention. etcd grants no lease shorter than one and a half election timeouts, in whole seconds, so
asking for 1 s shows a timeout of over 0.67 s. That catches the default of 1 s, but not one of 0.5 s. Nothing shows `--pre-vote`. The findings are in the output of `node`, or the coordinator's log,
and not in the status, which would have taken a message of the protocol.
