# Smoke was given the time of its tick's end, and showed its start

**How it showed.** With ticks of 300 s, an export for 600 s held 56% of the smoke that was then airborne, and the plume reached 3.9 km instead of 7.3. Found by a tester of the clients.

**Cause.** Smoke travels as messages, which land in the next tick. So `pm25` shows what had arrived when its tick began, while the fire and the totals are of the tick's end.
Every field was labelled with the end.

**Fix.** A model's layer can say that its field is of the tick's start, and wildfire's smoke does. The GeoTIFF and Python's variable then carry that time.

We did not move the smoke itself. A tile cannot know the air at the end of a tick before it has heard from all that lie upwind, and that takes the tick's exchange of messages.
The smoke of any time is in the tick after the one that has its fire.

**Test.** `test_the_smoke_is_labelled_with_the_time_that_it_shows`.

**Cost.** `/v1/model` has one more member for each layer. No digest changes. The map has one clock, which is the fire's.
