# A generalized name keeps a place after an `x`, and loses an unlisted epithet

**Found by** the trial of the fixes to answers, imports and publishing.

**How it showed.** `Dipturus batis x Rockall area` was published whole. With a classification that had other species of
their genera, `Gadus ogac` and `Dipturus intermedius (Parnell, 1837)` were published as their genera.

**Cause.** [The earlier fix](a-place-stays-in-a-generalized-name.md) took any word after the sign for a parent if it was
small, or the next one looked Latin. It took any unlisted epithet for a place.

**Fix.** An unlisted parent must look Latin in each of its words. An unlisted epithet stays before an author and a year
before 2000.

**Cost, and what is left.** A bare `Gadus ogac` is still cut, as it has the form of `Dipturus iona`, and a place that is
published can't be taken back. A place that looks Latin still passes for a hybrid's parent.

**Test.** `TestAGeneralizedNameKeepsNoWordThatNothingVouchesFor`, and
`TestKnownBugASpeciesThatTheClassificationLacksIsGeneralizedToItsGenus`.
