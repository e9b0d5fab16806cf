# A cruise's footprint kept its datum from its hauls

**Found by** a tester of the fixes to files.

**How it showed.** Positions on ED50 passed for WGS 84.

**Cause.** The footprint made the cruise another place, whose datum stayed with it.

**Fix.** An event without coordinates hands its datum down. The summary counts positions that don't get that of an event which has its own.

**Test.** `TestInherit/datum_of_a_cruise`.
