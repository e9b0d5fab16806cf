# "Sync now" pushes out a fetched area

**Found by** the tests of the page.

**How it shows.** After eight presses of "Sync now" on other searches, the rows of a fetched one are listed at sea, but not opened.

**Cause.** [The locator](fetched-rows-are-not-aboard.md) lists only the last eight fetched selections.

**Still open.** No fix has been tried. A selection should stay listed for as long as its leaves are cached.

**Test.** `TestKnownBugLaterFetchesHideAFetchedRecord`.
