# The check of the one-definition rule did not finish

**How it showed.** The last step of `make lint` was still linking after 18 minutes. Found by a run of CI.

**Cause.** That step builds without optimisation, and a model's step is flattened into one function. With [its halo](bug-arrivals-depend-on-the-tick.md),
wildfire's became too large for the compiler.

**Fix.** That build alone does not flatten (`cmake/Toolchain.cmake`). The check compares types, and needs no inlining. It now builds and links in under three minutes.

**Test.** `make lint` itself. Nothing but CI's own limit would notice if it grew slow again.

**Cost.** None. The program is built as before.
