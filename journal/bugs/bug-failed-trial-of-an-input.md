# An input whose trial failed was accepted, and one whose trial crashed killed every leader

**Found by** a model that read the vetting, and showed both with a model of its own.

**How it showed.** An input that sent a message beyond the model's reach got 200, and halted the run for good. One that made `step` abort killed
each leader in turn, since the gateway repeated it.

**Causes.** Vetting ignored every `Violation`, for the sake of damaged pages. And it ran the model in the leader's own process.

**Fix.** Damaged pages have their own exception. The whole trial, from reading the input on, runs in a forked copy of the leader, and any other failure there refuses the input.
A new process would have had to read the scenario and all earlier inputs first. A copy may inherit a lock that another thread held, even one of the model's, so a copy
that uses no processor time is made again, with twice the patience.

**Cost.** A fork for each input, and an accepted input is read twice. A fault in a tile or a tick that the trial does not step still reaches the workers.

**Tests.** `test_failing_trials.py` and `forked_call_test.cpp`.
