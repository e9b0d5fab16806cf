# After the upgrade, `publish` withdraws a data set whose embargo had ended, and tells the operator to start afresh

**Found by** the trial of the fixes to publishing.

**How it showed.** After the upgrade, an only station withdrew a data set whose embargo had ended.

**Cause.** An earlier build's commit doesn't say which embargoes it has ended.

**Fix.** Its time does.

**Test.** `TestAnEmbargoThatAnEarlierBuildEndedStaysSo`.
