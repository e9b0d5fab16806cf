# With a field withheld, a haul gets two public ids, and one of them has the withheld value

**Found by** the trial of the fixes to publishing.

**How it showed.** With `recordedBy` withheld, haul `Olsen-1` was hashed in one record and plain in the next.

**Cause.** Each record went by its own withheld values.

**Fix.** Such events are found first, and hashed everywhere. That is one more pass under rules that withhold only fields.

**Test.** `TestAHaulHasOnePublicID`.
