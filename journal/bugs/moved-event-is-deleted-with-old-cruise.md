# A moved haul was deleted with its old cruise

**Found by** the tests of the clients.

**How it showed.** After `update --event haul2 parentEventID=st2`, the haul was missing from its new cruise, and went with `delete --event` of the old one.

**Cause.** An import writes `higherEventIDs` once, and nothing kept it true.

**Fix.** `atlas` completes a patch that changes `eventID` or `parentEventID` from the other records of the new event, in the same data set, as ids repeat between those.
That is one query for each batch of edits, and at sea a wait of up to three seconds. If they don't tell what is above a new parent, the patch is refused.
To unset the list instead would drop a merely renamed station out of its cruise, in silence. To ignore a stale list when reading can't be done, as it doesn't name the parent that it was made for.

**Test.** `TestAMovedRecordTakesTheEventsAboveItsNewPlace`.
