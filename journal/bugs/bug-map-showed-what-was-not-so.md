# The map showed what was not so, around undoing and what-ifs

**Found by** a model that used the map in Chromium as a forecaster would.

| how it showed | cause | fix | case |
| --- | --- | --- | --- |
| No fire at all after an undo in a paused run | A frame waited for its epoch's table, which did not exist | A frame waits a second at most, and its owners follow | `paused` |
| Unburnt land while an amended run caught up | The terrain came long before the first frame | The page says that it has no picture, until it has one | `no_picture` |
| An amended branch read like the real run | An amendment replaces the origin, so no answer had the fact | Each superseded run carries the tick from which it had branched | `branch` |
| The second of two undos was refused unseen | The reload that follows an amendment wiped the notice | The reload waits for the answer, and a refusal outlives it until it is read | `two_tabs` |
| The wind was the forecast's for a second | With no tick yet, the page asked for tick 0's. A report also outlived a change of wind | It asks only once it has a tick, and drops a report that an input has outdated | `wind` |
| A reserve during a halt, or after the end | It was the last tick's | It is shown only while the run is running | `no_reserve` |
| "Amended from" was early, and named only the last | A queued input's amendment is dated by the run's last tick | That reads "after", and the earliest of all is named | `paused`, `branch` |
| A tried line stayed on the live fire, and on what-ifs that lacked it | The lines still to be tried were drawn with the computed ones | Only computed ones are drawn, with a label. The others show while the pointer is on their row | `tried_lines` |
| An old forecast called a burnt town "not reached" | Nothing compared its end with the run | It says that the run has passed it, and "not by" its end | `passed` |
| A what-if after the forecast's end seemed useless | Nothing checked that | It is refused | `too_late` |
| A town was "reached" where no fire was | A place has a margin, and the card's other figures are of one cell | The card says which is which | `town_nearby` |
| A warning did not name its fire | The gateway merged the two fires' warnings | One that only one fire has says which | `test_a_warning_about_one_of_two_fires_names_it` |

A link now keeps which fire it shows, an undo brings its line into view, forecasts have distinct names, and somebody else's cancelling is told.
On a phone, taking a tool closes the panel, and the slider stays while the map shows the past.

**Tests.** The cases are in `test_map_amendments.py` and `test_map_what_ifs.py`.

**Cost.** An amended branch has storage version 15. One that an earlier build has amended cannot be told from a real run.
