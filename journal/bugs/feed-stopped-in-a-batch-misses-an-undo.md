# A feed that was stopped in a batch missed an undo

**Found by** clients.

**How it showed.** A copy took some lines, and was stopped before it saved their root. Those edits were undone, and the
copy stayed wrong for good.

**Cause.** The feed compared only its two ends, and the copy was at neither.

**Fix.** It also lists what two commits in between have edited: see [what a feed lists](../what-a-feed-lists.md).

**Test.** `TestFeed_listsWhatWasUndone`.
