# `publish` goes ahead although its commit ties a protected skate to a 100 m cell in the public history

**Found by** the trial of the fixes to publishing.

**How it showed.** A skate joined a haul that the public history had in a cell of 100 m, and `publish` exited 0.

**Cause.** Only exact records counted as pointed out.

**Fix.** Any that is more exact than the new form does. So to enlarge a rule's cells must be accepted too.

**Test.** `TestExposureIsRefusedOrTold`.
