# An occurrence's own datum was put on its event's coordinates

**Found by** a tester who followed up leads.

**How it showed.** Coordinates on Tokyo were labelled WGS84, and lay 470 m off.

**Cause.** The datum was no part of the place.

**Fix.** Inherited coordinates bring their datum, and the summary counts each that replaces a row's. See [Whole places, and owners](../whole-places-and-owners.md).

**Test.** `TestInherit`.
