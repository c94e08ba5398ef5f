# The checks run side by side

[One queue](ci-queue.md) has since replaced the lanes and the slots.

## The problem

`.ci/run` ran eight stages in turn, and took 41 to 49 minutes on 32 cores. In one run of 2,821 s, `make test` took 914, the fault
tests with default options 562, the known issues 103, the planted bugs 108, lint 265, asan 376, tsan 329 and fuzzing 164.
Replicas and forwarding then took the fault suite from 286 cases to about 690.

For half of that time most cores were idle. In a few samples on a busy machine, a fault test used 0.5 to 1.2 cores, and a
cluster test 0.7.

## The choice

- **Stages that only compute run under `SCHED_IDLE`.** These are the sanitizers' builds, lint, the planted bugs, spin, and all of
  ctest but the tests labelled `real_time`. A test's thread takes the core from them as soon as it wakes.
- **All stages stay in one session.** With autogroups, Linux first shares the processors among sessions, so an idle compiler in
  another session would get as much as all the tests together.
- **All runs of pytest share one set of slots**, three for eight cores. A sanitized test takes two. So the load is the same whichever
  stages are running, and the last tests of one stage leave no slot empty.
- **The fault tests' folders are on a tmpfs.** With over twenty clusters on one disk, a sync took 0.1 to 0.5 s. These tests never
  cut the power, so they could not tell a disk from memory. The cluster tests stay on the disk.
- **A test that passes has its folder emptied at once.** Otherwise one run of pytest left 22 GB.
- **Fault tests are dealt out one by one.** Cluster tests are still dealt in batches, since neighbours share a cached reference run.
- **Fuzzers run at normal priority.** They run for a fixed time, and would otherwise try fewer inputs.

Separate cores for the two kinds of work were not tried. The tests' cores would be idle for much of the time, and the largest
golden test is skipped with fewer than 16.

## What it takes

With every fault case and 24 slots, the real processes alone filled the machine, and the 500 cases outside `restless` were on course for 35 minutes.
So CI runs 400 of the 700: every case that it ran before, the new ones in `restless`, and a sample in `replicas` and `indirect`. The parts of `make test` run side by side.

On 32 cores, with a warm cache for the release build alone and a few cores of other work, the cluster tests then ended after 17 minutes, `restless` after 19, and the other
fault tests after 25. The idle lane got little until then: asan's build ended after 19 minutes, and tsan's after 26. **So the target of 25 minutes is missed from a cold cache.**
The fault tests' processor time is what is left to cut; in one sample etcd took over a quarter of it.

## Fewer slots

With 21 slots on 32 cores and a warm cache, a run took 24 to 25 minutes, at a load of over 200. Four runs in a row each failed one test on real processes, a different one each time.
Two were bugs of the program and two of the tests, and all are mended. We guessed that the load widened the races, though one of the four also failed on a quiet host.
With 12 slots a run took 30 minutes and failed three tests, so [the guess was wrong](steady-cluster-tests.md). There are now 16. Two runs beside other work passed in 28 minutes, and one on a quiet machine with a warm cache in 24.

## What did not make compiling cheaper

Each figure is the processor time for five files under AddressSanitizer and UBSan: the leader, the sealer, the balancer, an HTTP
connection and a unit test. Each was measured once, on a machine so busy that a tenth either way is noise.

| option | seconds | verdict |
| --- | --- | --- |
| `-O2`, as before | 69.8 | kept |
| `-O1` | 67.5 | We expected to save a third. |
| `-O0` | 45.5 | Not taken, since sanitized clusters would be slower still, against the same deadlines. |
| parsing alone | 27.1 | This bounds what precompiled headers can gain. |
| parsing alone, with the standard library, fmt and the messages precompiled | 16.0 | |
| `-O2` with that header | 73.4 | The sixth that it should gain was lost in the noise, and ccache would need looser checks. |
| `-O1` with libFuzzer's coverage | 87.9 | One build for asan and fuzz would pay this on all the tests' files too, and slow the sanitized clusters. |

Asio is in 49 of 447 translation units and toml++ in 2, so compiling them once was not tried. Nor was another linker: all links of
the release build take under 60 core-seconds.

## What did

The sanitizers' builds no longer compile the long scenarios, the balancer's benchmark and the fuzz targets, which they never ran.
The fuzzers link 66 of about 300 source files, so their build leaves out the roles that they never call.
And the layers from `http` up used to wait for all lower ones to be linked, because the map page's bundle did. None of the three was timed.

## What the new linters found

ESLint's first run found a name that a merge had left undefined, in the map page's failover between gateways. That was in an old
file, and was the only finding, so no JavaScript is left out. mypy leaves out the older Python files that `pyproject.toml` lists.
