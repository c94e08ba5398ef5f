# A sound spare was evicted, and a slow one acquitted

**Found by** a model that read [the test of idle links](bug-slow-spare-is-the-next-heir.md).

A spare that failed its test was evicted if the roster's first machine then passed, and was cleared if that failed too.

| how it showed | cause | fix |
| --- | --- | --- |
| A spare was evicted with no test. | The mark of an old failure outlived the doubt about it. | The state of a test is part of the request for it. |
| A sound spare was evicted. | The leader's link healed between the two tests. | The spare must fail both before and after another machine has passed. |
| A slow spare was cleared. | The first machine was slow too. | It is cleared only if three machines at work fail, or all of them. |

Each of the spare's two tests has five probes. With ten each, a spare behind 2 kB/s was not named within 30 s.

**Tests.** `SoundSpare.IsNotNamedIfTheLeadersLinkHealsJustAfterItsTest` and `SlowSpare.IsNamedThoughAnotherMachineFailsItsTestToo` fail without the fix.
The first case was never reproduced, and has no test of its own.
