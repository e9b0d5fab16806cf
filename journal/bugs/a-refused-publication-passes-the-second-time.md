# A `publish` that is refused for breaches exits 0 when it is simply run again

**Found by** the trial of the fixes to publishing.

**How it showed.** A publication that was refused for breaches went through when it was run again.

**Cause.** Its withdrawal had the new serial, and unchanged records are checked only under new rules.

**Fix.** The commit's message says that it only withdraws, and the rules then still count as new.

**Test.** `TestARefusalOutlastsItsWithdrawal`.
