# After an upgrade, `sync --no-wait` brought back a removed field with no conflict

**Found by** the testing of operations.

**How it showed.** A corrected import was pending at the upgrade from `5e6d719c`, and another member's put had removed one of its fields. After `sync --no-wait` that field showed again, in no conflict, until the boat's next full sync.

**Cause.** Old commits have no stamps, so [their boat adds that conflict](../old-imports-and-puts.md) once they have settled. A boat that didn't wait never looked.

**Fix.** A sync that hands over such commits waits for their root, even with `--no-wait`. That is at most one longer call for a boat of folder version 5 or earlier.

**Test.** `TestNoWaitChecksAnOldImport`.

**What remains.** If the link breaks between the hand-over and the root, the conflict still comes only with the next sync.
