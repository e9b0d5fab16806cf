# A revert splits a haul between two cruises, if the haul's other records have moved since

**Found by** the tests of the fixes.

**How it shows.** A record is moved out of a haul, and the haul to another station. The revert of the first move puts the record back under the old station, and lists nothing.
Likewise a record that has joined a haul stays behind when that haul's move is reverted.

**Cause.** A revert restores a record that is as its target left it, without a look at others.

**Why it is open.** It was found late, and no fix was tried. Records of that name under another parent prove nothing, as each station may have a haul 1. The revert would have to compare the event's records at two roots.

**Test.** `TestKnownBugARevertSplitsAHaulWhoseOtherRecordsHaveMoved`
