# A full worker passed the least memory limit by 1 MiB

**Found by** the fault trial `test_a_full_cluster_saves_halts_and_goes_on_when_workers_join`, in a run of the suites after the changes for speed.

**How it showed.** A worker with a limit of 48 MiB peaked at 50,048 KiB. Three more runs peaked at 44,400 to 50,200.

**Cause.** 20 MiB of that were the program's own pages, many of which only the start had read. The margin was thin before: seven runs of the build without those changes peaked at 41,800 to 46,300 KiB.
Four runs of a copy of the new build peaked at 44,000 to 45,500, so we could not show how much the changes add. The pool of messages may take 2 MiB more.

**Fix.** When a worker near its limit gives back its spare memory, it gives back the program's read-only pages too. Those that it needs come back from the page cache.
Six runs then peaked at 31,700 to 34,600 KiB.

**Test.** That trial, which failed only by chance. There is no fixed scenario.
