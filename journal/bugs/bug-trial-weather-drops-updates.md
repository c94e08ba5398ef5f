# `--weather` dropped updates that it did not cover

Found by a model that tested an analyst's day. From an earlier `--tick`, weather that began at 13:15 also took out the update of 12:10.

**Cause.** Every later forecast was erased, whatever time the new one covered.

**Fix.** The later ones stay, and the new weather is bound again after each. If it has run out by then, the command says so, and the later one holds.

**Cost.** The branch's log has the weather once more for each later forecast. Like any new period of weather, that moves the front a little:
in the tests, 80 of 15,671 burnt cells differ from those of the new weather bound once.

**Test.** `test_weather_on_trial_keeps_the_updates_that_it_does_not_cover`.
