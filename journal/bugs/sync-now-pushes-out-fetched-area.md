# "Sync now" pushed out a fetched area

**Found by** the tests of the page.

**How it showed.** After eight presses of "Sync now" on other searches, the rows of a fetched one were listed at sea,
but not opened.

**Cause.** [The locator](fetched-rows-are-not-aboard.md) listed only the last eight fetched selections.

**Fix.** An older one stays while any of its leaves is cached, up to 1,024 of them.

**Cost.** A sync with a filter walks the inner nodes of the older selections, and a locator scans them all. That was not
measured.

**Test.** `TestLaterFetchesHideNoFetchedRecord`.
