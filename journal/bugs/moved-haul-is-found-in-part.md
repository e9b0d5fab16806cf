# A search by event gave a part of a moved haul

**Found by** the known list.

**How it showed.** A haul was moved while a boat added to it. A search by either station gave a part, with a warning and
exit 0.

**Cause.** Each record has its own copy of its events, and a split was only told of.

**Fix.** Such a search, correction or `keep` exits 3, and says how to mend the haul. To give the whole was the other
choice, but many surveys have a haul 1 at each station, and `delete --event` would then take them all. Those are told
from a split by one commit having written all the parents, and keep the warning. That takes reading the events' records,
so a search among namesakes may download their data set, and namesakes of different commits are refused. `flaws`, `diff`
and `changes` only warn.

**Test.** `TestASplitHaulIsFoundWhenItIsRead`, `TestRevert_OfAMoveAtSeaIsToldOfTheSplitInPort` and
`TestASplitEventIsToldOf`, which used to ask only for the warning. `TestNamesakesOfOneCommitAreSearchedApart`.
