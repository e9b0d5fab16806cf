# A removed position came back from the parent event

**Found by** a tester who followed up leads.

**How it showed.** A record whose position was unset had it again, once its archive was imported.

**Cause.** A parent's row came from its own records alone.

**Fix.** An event leaves without whatever a record under it lacks, and would inherit. That costs one more pass over the answer where events have parents. See [Whole places, and owners](../whole-places-and-owners.md).

**Test.** `TestExport_ComesBackAsItLeft`.
