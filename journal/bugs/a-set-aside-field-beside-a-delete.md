# A sync shows a set-aside field again beside another member's delete

**Found by** the tester of the last fixes to edits. Those fixes did not cause it.

**How it showed.** `repair` at sea had set a patch aside, and the boat then put the record without that field. The shore had deleted the record meanwhile.
After the boat's `sync` the record had the field again, and only `_deleted` was listed as a conflict. No value is lost. Without the shore's delete the record is right, and so it is after a rescue.

**Cause,** by reading. A `sync` mends [set-aside values](set-aside-patches-in-a-rescue.md) that were replaced since by writing the record once more.
It leaves alone a record whose `_deleted` is in conflict (`reconciler.check` in `internal/atlas/reconcile.go`), as any write would end that conflict.

## Still open
It was found too late for a fix to be tried. `TestKnownBugASyncShowsASetAsideFieldBesideAnothersDelete` shows it. If you keep the record, unset the field.

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
