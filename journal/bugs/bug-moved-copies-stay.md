# Copies that had moved were never deleted

**Found by** a model that tested the stores. After one rolling restart of nine machines a kept chunk had six copies, and the disks outgrew the manual's sizes.

**Cause.** A store deleted only whole checkpoints, and never an archive.

**Fix.** A store's heartbeat names some of its files that are not assigned to it. The leader answers with those whose chunks have all their copies elsewhere,
once that placement is witnessed and no snapshot reads them. A store that decided alone could delete the last copy of a chunk that is being sought.

**Test.** `Custody.AStoreThatComesBackDeletesTheCopiesThatHaveMoved`.
