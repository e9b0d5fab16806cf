# One fast clock took old roots from the other station

It had no reproduction, and was found by reading.

**How it showed.** In a fleet of two, one station's clock runs fast, so it collects roots early. As soon as the other missed one segment of one
such root, it gave up that root and all older ones, although it held them whole and their retention had not ended.

**Cause.** "Most of the other witnesses" is one station there. In any fleet, the first station to answer a search for the root could also decide alone.

**Fix.** A repair gives up only roots that have gaps, and only on the word of most other witnesses and of two at least. Otherwise it replays or rebuilds them.

**Test.** `TestInAFleetOfTwoAFastClockTakesNoRootFromTheOtherStation`. `TestARootThatTheOthersHaveCollectedIsGivenUpWithoutASearch` demanded the
old behaviour in a fleet of two. It now has three stations.

**Cost.** In a fleet of two, or with most witnesses down, a station may make again a root that the others have collected, and keeps it until its own retention ends.

## Attempts to break it

The test fails if one station's word is enough again. `TestARootThatTheOthersHaveCollectedIsGivenUpWithoutASearch` no longer expects older roots to go too, which was the bug. It still allows no search.
