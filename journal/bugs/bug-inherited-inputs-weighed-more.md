# Inherited inputs weighed more

A model that tested the limits found it. A run whose inputs had filled the workers halted after a drop, and so did its branch.

**Cause.** The weight counted the prefix that marks a key as planned.

**Fix.** Only the client's key is weighed.

**Cost.** None.

**Tests.** `PlannedInputs.WeighWhatTheyDidWhenTheyCame`.
