# A rescue left out commits that were carried on a newer root

**Found by** the tests of earlier fixes.

**How it showed.** A boat gave its put to one that had left port earlier, and sank. The other was revoked. `pending --edits` and `commit` exited 0 without that put.

**Cause.** A commit whose base is not aboard is carried, and not in the head. The file had only the member's own of those.

**Fix.** It has all that can be read, and says how their bases follow from earlier roots. That doesn't depend on being shut out, which a folder may not know. With a filter, a carried edit of a record whose values are not aboard is printed.

**Test.** `TestRescue_OfWhatIsCarriedOnANewerRoot`. `TestRescue_GivesWhatASyncWould` had missed it, as its model of a sync left carried commits out too. It now has them.
