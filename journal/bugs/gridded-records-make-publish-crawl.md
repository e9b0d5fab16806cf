# Records with a grid cell as their footprint and a month as their date cost `publish` tens of thousands of look-ups each, and a protected one megabytes

**Found by** the trial of the fixes to publishing.

**How it showed.** 1,500 monthly records by grid cell took 39 s of CPU and 557 MB.

**Cause.** Each square kilometre of a shape was a key on each of its days.

**Fix.** Shapes are kept as they are, by tile and month, and are compared by geometry.

**Test.** `TestMonthlyCellsLeaveFewMarks`.
