# Some drains never happened

**How it showed.** In transcripts. If the leader's requests to leave were lost until the client gave up, the worker stayed, but the leader still counted it as
leaving when it judged other drains. And if two workers were drained and the grid could spare only one, neither left.
Found by the review of b246a04, in the second form. Who found the first was not recorded.

**Cause.** The request was repeated only while the gateway repeated the command. When the leavers could not all go, all were kept.

**Fix.** The leader asks at each heartbeat until the worker has heard. As many leavers go as the grid can spare, those that block the run first.

**Tests.** Transcripts 143 and 144.

**A fault of the first fix.** At rest, the leader sized up the next generation once for each leaver, at every review. Simulating one second in which all 400 workers of a
finished run were leaving took 15 s of processor time. It now does so once, and that takes 1 s.

**Cost.** None.
