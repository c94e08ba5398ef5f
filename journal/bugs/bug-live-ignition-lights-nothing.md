# A live ignition on a lake was acknowledged

Found by a model that tested the wildfire. An ignition on water, rock or a firebreak got its tick, and lit nothing. Only the map said so.

**Cause.** `add_input` has no pages, since a worker holds only those of its own tiles. So nothing looked at the fuel.

**Fix.** The leader has every page. In an input's trial it now gives them to a model that derives from `Judging`, and the wildfire refuses an ignition
none of whose cells can burn. A perimeter whose rim alone cannot burn is taken, as it marks what it encloses as burnt.

**What was given up.** The first attempt refused every input that was offered, and so the lines of `--inputs` too. But such a file is often a run's own log,
in which an older build took the ignition, or a firebreak came before a planned one. Those lines get a warning, as the scenario's ignitions do.
The leader has no cells, so an ignition on ground that has burnt already is still taken.

**Tests.** `test_a_live_ignition_that_can_light_nothing_is_refused`, `test_a_logged_ignition_that_lights_nothing_is_read_and_reported`.
The fault tests' recorder sends the same inputs as before, some of them onto its own firebreaks. It now takes that refusal as final, and
`refused_ignitions_lie_on_firebreaks_and_never_act` checks each one.

**Cost.** The trial looks at the rim's cells until one has fuel.
