# A rescue doubled commits that had been handed over

**Found by** the recorder of clients' requests, at `d98252e2`.

**How it showed.** A boat handed a commit over, and its station crashed. The boat deleted one of those records, corrected another, and was rescued. When the original settled, both old values came back.

**Cause.** The copies of the later commits had seen only the copy of the first.

**Fix.** By [the rule of copies](../exact-edits.md), what a copy has lost, its original loses too. Asking the stations' inboxes before a rescue would not have been enough, as both holders may be down.

**Test.** `TestRescue_ThenTheHandedOverOriginalSettles`.
