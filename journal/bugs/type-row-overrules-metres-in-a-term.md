# A line of column types was read as units

**Found by** the testing of a second input.

**How it showed.** `[float]` under `maximumDepthInMeters` had the table refused for an unclear unit.

**Cause.** Only EcoTaxa's `[t]` and `[f]` were known as types.

**Fix.** The usual names of types are no units. Any other word still is one.

**Test.** `TestALineOfTypesGivesNoUnits`.
