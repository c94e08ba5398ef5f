# A road whose `tunnel` was "NA" stopped no fire

**Found by** a model that tested the wildfire's readers.

**How it showed.** R writes an empty cell as `NA`. Such a road counted as underground, and a what-if left it out without a word.

**Cause.** Any value but a few denials meant a tunnel.

**Fix.** Known words mean a tunnel, the usual spellings of an empty cell mean none, and any other value is refused.

**Test.** `test_only_a_known_word_makes_a_road_a_tunnel`.

**Cost.** A rare value of OpenStreetMap's is refused, until it is mended or the property is ignored.
