# A peer's own tag hid a shared tag of the same name

Covers `own-tag-hides-shared-tag`.

**How it showed.** One member had a private tag, and another then shared that name for a later root. The first went on exporting its own root by that name, and `tag` listed only that one.

**Cause.** `Resolve` took the own tag first, and never looked further.

**Fix.** If the two differ, the name is bad input, and the error gives both roots. `tag` lists both. Deleting a shared tag no longer deletes an own tag that has only the name in common.

**Tests.** `TestANameForTwoRootsIsAmbiguous`.

**Cost.** The name is of no use on that peer until its own tag is deleted. An own tag still works offline, so the clash shows only once a sync has brought the shared one.
