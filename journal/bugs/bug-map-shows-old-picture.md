# The map showed an old picture as "running"

**How it showed.** With six tabs open, with a silent gateway, and after a new run at the same address, the picture stood
still under a green state. Found by the review of b246a04.

**Cause.** Each tab kept one of the browser's six connections, no request had a deadline, and nothing told one run from
another.

**Fix.** The page says `offline` once the status is 5 s old, and `stale` once the picture has been behind for 10 s. The tick
stream gives way when the tab is hidden or the status is late. The page reloads when `run` in `/v1/status` changes.

**Test.** `test_the_page_shows_what_is_so` in `tests/cluster/test_map.py`, in Chromium.

**Cost.** With six tabs in view the charts pause now and then.
