# An undone rescue kept the revoked boat's deletes

**Found by** the tests of earlier fixes.

**How it showed.** Tern took Skua's commits, wrote three records, and gave them to Skua, which patched one and deleted two. Skua was revoked and rescued. The rescue's revert left the patch and both deletes, and listed them as Tern's work.

**Cause.** [An earlier fix](undone-rescue-erases-carried-commits.md) added the carried copies to the root before the rescue. No root can have a commit without its past, so where one built on any of Skua's, its records were left whole.

**Fix.** The state to go back to needs no root. It is read from the root after the rescue, with the edits of the rescued member's copies left out (`Snapshot.Omit`). The sorting of copies into early and late ones is gone.
The rescuer also drops from a file's current members those whom it knows to be revoked, as the folder may not have heard of that.

**Not chosen.** A root for each carried commit would open many roots, and leave Skua's earlier edits of the same record.

**Cost.** If Tern only patched a record that Skua had added, going back would leave nothing but the patch. That record stays whole, and is listed with `_carried` and `_rescued`.

**Test.** `TestRescue_IsUndoneAfterSwapsBothWays`, `TestRescue_IsUndoneWithWhatItCarriedForAnotherRevokedBoat`. The program was also run on 432 records: old or new, times six kinds of step by Skua, Tern and Skua.
In port and at sea, 408 were as Tern alone would have left them, and 24 were listed as above, with no conflict. That held after Tern's sync and a second revert, and the revert's revert brought all back.
