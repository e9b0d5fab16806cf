# A search by event gave a part of a moved haul

**Found by** the known list.

**How it showed.** A haul was moved while a boat added to it. A search by either station gave a part, with a warning and
exit 0.

**Cause.** Each record has its own copy of its events, and a split was only told of.

**Fix.** Such a search, correction or `keep` exits 3, and says how to mend the haul. `flaws`, `diff` and `changes` only
warn. To give the whole was the other choice, but many surveys have a haul 1 at each station, and `delete --event` would
then take them all. So a split is refused if a record shows the move: its parent is from another commit than its event.
To see that, the search reads the records of the events that it finds in part, unless they have over three parents.

**Tried and undone.** To refuse unless one commit had written all the parents. That refuses a survey whose cruises were
imported one by one, and it downloaded all 15,000 records of haul 1 for one cruise, which
`TestAKeptEventLeavesOthersThatShareItsHaulsAshore` rightly refuses.

**Rewritten records, and common ids.** Records that are written anew show no move, and among many namesakes none were read. So
two parts are also one event if they have the same date and position, and no commit gave both their
parents. The date and position spare the cruises that were imported one by one. The commit spares a site's transects, each with a
quadrat 1. For an id with over three parents, the custodians first group by date and position, and only the records of a day that
both parts share are read. That costs such a search one more count. Namesakes that were typed one by one with the same date
and position are now refused.

**What is left.** A rewritten haul whose parts share no date and position has the same records as two namesakes. Only the history of every
record of every namesake could tell, which a search can't afford. At first two missing positions counted as the same, and the test of the fixes
found two sites' quadrats refused for good: `TestNamesakesWithoutADateAndAPositionAreSearchedApart`.

**Test.** `TestASplitHaulIsFoundWhenItIsRead`, `TestRevert_OfAMoveAtSeaIsToldOfTheSplitInPort` and
`TestASplitEventIsToldOf`, which used to ask only for the warning. `TestNamesakesAreSearchedApart` and
`TestAHaulThatIsRewrittenOrHasManyNamesakesIsNotFoundInPart`.
