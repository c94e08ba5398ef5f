# What a map tile costs, and the text of HTTP

**Problem.** Nobody had timed a tile. These are milliseconds of processor time for `all` layers of a finished fire on the demo's landscape, each the mean of 40.
They are from one run of each program on a busy machine, where the worker's unchanged share varied by up to 30%. The pixels are the same before and after.

| active cells in the run | gateway before | after | worker | KB before | after |
| --- | --- | --- | --- | --- | --- |
| a tile off the landscape | 6.2 | 0.09 | 0 | 2.6 | 0.9 |
| 41,000 | 10.8 | 3.2 | 0.7 | 5.4 | 3.3 |
| 380,000 | 22.6 | 7.3 | 4.0 | 36 | 32 |
| 2.2 million, lit over ten times the area | 18.7 | 8.6 | 20 | 32 | 28 |

Writing the PNG of the third, by itself:

| | all five filters tried | the left pixel's only |
| --- | --- | --- |
| stb's deflate | 6.8 ms, 36 KB | 5.4, 37 |
| libdeflate, level 1 | 3.1, 30 | **1.1, 32** |
| level 3 | 3.0, 28 | 1.5, 29 |
| level 8 | 13.9, 24 | 12.3, 25 |

No filter at all took 0.8 ms. The backdrop shares the setting and has smooth shades, so a filter was kept; its size was not measured.
The rest of the gain is from finding a layer's field and the mesh's side once, and from plain arithmetic in place of `std::lerp` and `std::lround`. Those were not timed apart.
What is left is colouring and placing the pixels, and for a large fire the worker, which reads every cell to find the maxima.

## The Python client

Its gap was the smaller, so it is [as it was](python-client-cost.md). These are medians of 15, in milliseconds of its own processor time, over plain HTTP.

| cells | `http.client` alone | `cells` | `window` |
| --- | --- | --- | --- |
| 3,500 | 0.17 | 1.6 | 2.4 |
| 160,000 | 1.3 | 3.0 | 14 |
| 1.6 million | 36 | 71 | 151 |

## Beast writes the heads

A query's head takes 0.31 to 0.57 µs through Beast's `fields`, and took 0.36 to 0.46 by hand. In three turns a whole point query took the gateway 43, 38 and 35 µs, against 37, 39 and 35 before.
Beast's own writing to the socket is not used, since each write has a deadline and large answers are encrypted in bulk.

## Downloads of a corrected past

The page makes an earlier time from the latest arrival times, and an observation erases some of those. Only a replay has the fire as it was, and no gateway replays.
To refuse the download would withhold what the screen shows. So the file says that it is corrected, and the page names `export --tick`.
