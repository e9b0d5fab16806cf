# A rescued row's original showed beside a pending put

**Found by** the random histories of `test/oracle`.

**How it showed.** After a swap, a field that the put had removed was back, until the sync.

**Cause.** A pending put was read without the base. But the base has the copy, which takes from its original whatever it has lost itself.

**Fix.** A put, import or delete covers the base only if it has seen every pending edit of its record whose parent lacks some of the base. Otherwise the record must be aboard, or a swap carries the commit. To look in the log for a copy's writer would spare that in most cases, but misses a member's copies of its own imports.

**Test.** The sequence `a_rescued_rows_original_beside_a_pending_put`.
