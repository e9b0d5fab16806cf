# A short outage hid that an event is split

**Found by** clients.

**How it showed.** A search by event gave a part of a haul with no warning, if no station answered at first. At sea, too
few splits were counted, with no word.

**Cause.** The failure of the two counts was dropped.

**Fix.** In port it fails the search. At sea the answer has `split_event` with a count of 0, unless all the events'
records are known to be aboard. That is a new warning in a kept area. See [one decision on the
link](../one-decision-on-the-link.md).

**Test.** `TestSplits_thatCannotBeCountedAtSeaAreToldOf`.
