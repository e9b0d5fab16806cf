# Pages of flaws repeated some and omitted others

**Found by** the testing of the clients.

**How it showed.** Half of the second page repeated the first, after another search in between.

**Cause.** `skip` counted in the order of whichever index was cheapest at that moment.

**Fix.** Flaws are listed by id. A request holds those up to the end of its page, and at most twice as many.

**Test.** `TestPagesOfFlaws_HaveOneOrder`.
