# After a lost pack, `repair` in port left a boat with an empty atlas

**Found by** the recorder of clients' requests.

**How it showed.** `repair` said that the peer held all that it should. `query --count` then printed 0, and `get` said "no such record" of a settled one.

**Cause and fix.** Those of [the same loss at sea](lost-pack-answers-as-empty-atlas.md). `repair` now has the true head to fetch for, and syncs if even that is lost.

**Test.** `TestLostHead_isNoEmptyAtlas` in `test/e2e/repair`.
