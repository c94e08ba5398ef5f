# A refused upgrade wrote a base that the old build could not read

**Found by** a model that tested the operator's tools.

**How it showed.** A run had stopped within three entries of its next archive. The new build was refused, and the old one then crashed on storage version 11.

**Cause.** `Archiver` ran while the upgrade was awaited.

**Fix.** It waits until the upgrade is approved.

**Test.** `Upgrade.ThatIsNotApprovedWritesNoBaseThoughOneIsDue`.
