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

**What is left.** A haul that was moved by writing its records anew has the same rows as two namesakes, so it keeps the
warning. So does one with over three parents.

**Test.** `TestASplitHaulIsFoundWhenItIsRead`, `TestRevert_OfAMoveAtSeaIsToldOfTheSplitInPort` and
`TestASplitEventIsToldOf`, which used to ask only for the warning. `TestNamesakesAreSearchedApart`.
