# Chunks whose stores were silent kept all others from being fetched

It was found by reading. A fetcher works on three chunks at once, and gave a free place to the first chunk by name. A handful of
chunks that no store answered for held all three places for ever, so a store never repaired the rest. Found by the review of b246a04.

Chunks that have been asked for in vain now come last, and take turns. `Fetcher.ChunksWhoseStoresAreSilentDoNotStarveAnother` shows
it. It costs a sort of the waiting chunks whenever a place is free.

The order by name also put the checkpoint before the saved tick first. In the simulator, a store behind a slow link spent 50 s on that one,
while the saved tick had two copies. The newest checkpoint now comes first, which `Fetcher.TheNewestCheckpointComesFirst` shows. A chunk
that is under way is still finished.
