# Chunks whose stores were silent kept all others from being fetched

It was found by reading. A fetcher works on three chunks at once, and gave a free place to the first chunk by name. A handful of
chunks that no store answered for held all three places for ever, so a store never repaired the rest.

Chunks that have been asked for in vain now come last, and take turns. `Fetcher.ChunksWhoseStoresAreSilentDoNotStarveAnother` shows
it. It costs a sort of the waiting chunks whenever a place is free.
