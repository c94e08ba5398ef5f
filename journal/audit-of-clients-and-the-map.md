# Trying to break the clients' and the map's fixes

Written by a model that had not written the code. It ran the real program behind nginx 1.22 and HAProxy 2.6, and the map in Chromium.

## What broke

| what | cause | now |
| --- | --- | --- |
| The map's Save button saved nothing | Every order was given `after`, which a save refuses. No test pressed the button | It is sent without, and a test presses it |
| A finished stream ended with an event that is no record | The released interface promises a record in each event. The bare `data` spared only readers that look for `data:`, and not those that follow the standard | A comment, which every reader must skip already. An `EventSource` can ask for the event |
| A replay showed the wind, and a branch's earlier area, as "not known" | Each was shown only for the very tick, and a replay steps faster than the answers come | The last wind stands for 1.5 s, as the other figures do. The area is counted as it is drawn |
| `--out s3:/fires` and `--out /vsis3/fires` made local folders | Only `://` was looked for. Python's `pathlib` drops a slash, and GDAL has its own spelling | Refused |
| Behind a proxy, a failed order on the map showed a fault of parsing JSON | The proxy's page was parsed | It names the proxy's status |

Three tests were at fault too.

- The test of a halted run's readiness always failed, once nothing was sealed ahead of a long period: the run came to rest at once. A stop that one store cannot witness now keeps it from resting. Without the trial window, the test fails.
- The count of young fires read the map's second canvas, which is not there until the terrain has come. Holding the terrain back showed that.
- The test of an alarm after `up` has restarted failed once in 20 runs. It polled for the alarm, at which `up` exits. It now reads how `up` ended.

## What held

- `status`, `save`, `export`, `snapshot`, the map, and both the old and the new Python client, below a path and beside another run. A balancer that mixes two runs gets 412.
- Python's stream and inputs through either proxy, while its gateway was frozen or killed: no gap, and at most 3 s.
- 240 streams through the proxies with no leader: each was seen to break.
- A stale `after` on a resume, a repartition and a drain. In 300 resumes, the next status always had the new `last_order`.
- `reduce=min` in 25 random windows on three workers, against the 1.1 million cells, in every field.
- A scenario's raster at an `http://` URL is fetched, and afresh once it has changed. Other URLs there are refused by name.
- Three exports at once into one folder left the files of one tick.
- Another user got 403 from every page of metrics, and could read only `gateway.url`, `begun` and `processes.json`.
- On the map: silent stores and etcd, the wind after a forecast, the card at the front, three fires at 390 px, a link ahead of the run, and a branch.

## What is left

- A map that came through a proxy cannot turn to another gateway, which refuses its origin. It says that it is offline.
- Runs behind one proxy share a tab's token, so the page asks again when it goes from one to the other.
- d4218dbd's harness takes the 204 after a finished run's last tick for a refusal. Its manual promised that 204, and its observers stop at the last tick.
- Not tried: updates of TLS keys on real links, which come every 8 million records, and two runs' alerts in a live Prometheus.
