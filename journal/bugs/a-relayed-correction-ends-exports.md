# A correction by way of a third boat ends exports of a kept area

**Found by** a trial of the fixes. It is open.

**How it shows.** At sea, a correction moves a record into a kept area, and comes by way of a boat that lacks the record. The area
can be queried, but its export exits 3 for want of the record's credit. A direct swap [brings that](swap-ends-exports-of-a-kept-area.md).

**Cause,** by reading. A boat finds the credits for a parcel from the records that its commits edit. The carrier has the notes, but not
the record, so it can't tell which of them belong to these commits.

**Not tried.** A carrier could pass on all the notes that it has. That would add up to 1 MiB to every swap, and spread what can't be
checked. Or a note could name the commit that it came with, which changes what is stored.

**Test.** `TestKnownBugACorrectionByWayOfAThirdBoatLacksItsCredit`.
