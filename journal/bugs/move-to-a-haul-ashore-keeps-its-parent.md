# At sea, a record that was moved to a haul which is not aboard kept its parent

**Found by** the reading of [the rule for moves](../moving-events.md).

**How it showed.** The record was in its new haul under its old cruise, with exit 0.

**Cause.** An event with no record aboard was taken to be new.

**Fix.** It is so only if the command renames a whole event, or moves a record that is itself pending. Taking a settled record out of its haul to an unknown one is in doubt, and is refused until the parent is given.
Nothing aboard can tell a rename from the merging of a whole haul into one ashore. That leaves two hauls of one name under two stations, as a survey may have.

**Test.** `TestAMoveAtSea`, whose rename now takes both of the haul's records.
