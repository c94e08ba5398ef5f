# No alert fired for a run that stood still

**How it showed.** When one gateway said `halted` and another `starting`, or a step hung while the state was `running`, no
rule fired. Found by the review of b246a04.

**Cause.** Each rule wanted all gateways to agree on a state.

**Fix.** `TickgridStanding` fires when the highest tick has not risen for three and a half minutes and the run has not
finished. With a period of over two minutes it waits two hours.

**Test.** `deploy/prometheus/alerts_test.yml`.

**Cost.** It fires beside Halted for a run that is paused for that long.
