# `get` called a root collected that another peer retained

**Found by** `make test`.

**How it showed.** `TestAMergeThatWasCollectedHereIsMadeAgainForATag/after_a_read` failed. That passed for bad luck at first, as it did not repeat on newer code. At the commit that had failed, it failed every time: a later fix had given that test another way to its root.

**Cause.** The fix for [a hidden conflict](record-hides-its-conflict.md) has `get` try offline first, and it tried again only if something was out of reach. Offline, a root that this peer has merged and then collected gives another error.

**Fix.** `get` tries again online after any error.

**Test.** `TestMerge_ThatWasCollectedHereIsGotFromAStationThatSettledIt`.
