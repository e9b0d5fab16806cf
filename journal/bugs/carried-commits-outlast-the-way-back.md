# After a way back, other boats carry commits that can never settle

**Found by** a random run of rescues.

**How it showed.** Their author had copied them onto a current root, and the boats that had swapped with it went on carrying the originals. Nothing is lost.

**Cause.** They build on a root that the stations lack, so each call defers them. Only commits that were set aside were compared with settled copies.

**Fix.** After a call, a carried writer goes too once every one of its commits and edits has a settled copy, unless a carried commit that stays builds on it. An automatic sync looks only if it brought commits.

**Test.** `TestRevoke_CarriedCommitsGoOnceTheirCopiesHaveSettled`.
