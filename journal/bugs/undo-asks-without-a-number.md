# The page asked before an undo without saying what it would do

**Found by** the tests of the page. The numbers are those of its list of 31 faults.

**How it showed.** Undo all, on the member who had imported the atlas, named a number of commits, and then left no record (fault 4).
It also undid whatever had come while the question was open. On values that were in conflict it said "Partly undone", though
all had gone, and a second time it made a commit of no edits (14). Changes named the member by a peer's id (24).

**Cause.** Nothing but a revert could tell what a revert would do. A record is listed as left alone both if some of the target's
change stays, and if only another's value does.

**Fix.** A revert has a dry run, whose preview counts the records that go, come back and are edited, and says whether anything of
the target stays. The page asks with that and sends it back, and the revert is refused if it is no longer true. An empty one is
not sent. Review's own counts would not have done: a record that another member has corrected counts as added, and stays. Nor
would the head's root as the state, as on a busy station it has always moved.

**Cost.** An undo on the page is worked out twice. The preview of 70,022 records took 2.4 s on a busy machine. The socket's
messages of a revert have three more fields.

**Test.** `web/test/handins.test.js`, `TestRevert_Previewed`. The first also has faults 2 and 3 in a browser, which
[another fix](review-blames-the-wrong-member.md) had mended.

**Tests that changed.** An undo that would be refused, or has nothing to do, no longer asks first. So `undo` and `manager` answer no
question in five such places, and look for the same words. Two mocks of `season` let the dry run through.
