# A query for one place copied the history of all in its tile

**Found by** a model that tried the product as an analyst, and one that tested replicas.

**How it showed.** With 1,000 places in one tile, a reader with 64 connections cut the pace from 10 ticks a second to 1, and took the worker to 1.9 GiB. Small workers answered 503 for good.

**Cause.** The worker sent the tile's whole memo, of up to 32 MB, and the gateway cut the history out of it. The query was weighed as one cell, so 64 for each thread went into a batch that cannot be interrupted.

**Fix.** The worker calls the model's `history`, and sends only that, as runs of equal values. Such a query weighs as much as the largest small window, so a batch has one for each thread.

**Cost.** Two places in one cell no longer share a query. A model's `history` that crashes now ends a worker, and no longer a gateway. One that throws gives 500.

**Tests.** `Places.AnAnswerIsNoLargerForTheOtherPlacesInItsTile` and `Places.AnErrorInTheModelsHistoryReachesOnlyTheReader`.
