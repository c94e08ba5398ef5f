# The sent log's arenas took a worker past its memory limit

**Found by** a model that tested the new threads and pools, before any release had the arena.

**How it showed.** With traffic that rose and fell from tick to tick, a worker reached 468 MiB under a limit of 384.

**Cause.** The log dropped its arena after each tick that sent little, and made another after each that sent much. Each had a huge page that was mostly empty, and that its few buffers
kept alive until the next save. The log allowed for only one such page.

**Fix.** There is one arena for as long as any logged tick lies in it. A lack of room only suspends its use, and a quiet tick changes nothing.

**Test.** `SentLog.CountsAllThePagesThatItHoldsThoughItsTrafficOrItsRoomComesAndGoes`.

**Cost.** A worker that has once sent much, and has ample room, keeps up to 4 MiB when it is quiet.
