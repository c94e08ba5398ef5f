# Raising `ticks` reached an input that was never weighed

**Found by** a model that checked a record of clients' requests.

**How it showed.** A vast hotspot that ignited just after the scenario's last tick got 200. With `ticks` raised, the run halted there for memory, for good.

**Cause.** Vetting skipped ignitions after the scenario's end, and hotspot cut a spot's growth off there. But that end can be moved.

**Fix.** Neither looks at the end any more. So a spot is refused even if it would outgrow the workers only long after this run.

**Tests.** `test_an_ignition_beyond_the_scenarios_end_must_fit_since_its_ticks_may_be_raised`, and `Vetting.AnInputIsWeighedAtItsLargest`.
