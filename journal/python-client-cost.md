# What the Python client costs

**Problem.** Nobody had timed it. It was set beside `http.client` on one kept connection, asking the same of a finished fire in the Santa Ana Mountains.

These are milliseconds of the client's processor time, over HTTPS on loopback. Each is the median of 200 calls, or of 7 large ones, in the worst of three
runs, with old and new in turn. The machine was busy, so wall times are left out.

| call | bare | before | after | what changed |
| --- | --- | --- | --- | --- |
| `status` | 0.13 | 6.2 | 1.2 | connections are kept |
| `cells`, 16 x 16 | 0.28 | 6.8 | 1.8 | the same |
| `window`, 16 x 16 | | 13.9 | 2.6 | and the model is fetched once |
| `cell_at_lon_lat` | | 7.7 | 0.7 | the model is fetched once |
| `cells`, 1.4 million | 29 | 72 | 38 | one copy in place of `np.load`'s |
| `window`, the same | | 200 | 133 | and one flat index for all fields |

**Wrong guess.** Over plain HTTP a kept connection gains nothing that could be measured: 0.81 ms before, and 0.76 after. The handshake of TLS was the cost.
What is left of a small request was not profiled. Each still has a thread, so that a silent gateway can be left.

**Why not urllib3.** The README lets a user put `python/` on the path with only xarray installed, so a new dependency would break such programs.
Only a `GET` uses a kept connection. If one broke under a `POST`, the client could not tell whether the gateway had acted.
