# A commit of rules that had lost its text counted as no rules

**Found by** the tests of restores and rescues.

**How it showed.** After a rescue had copied a commit of rules without its text, `publish` let an embargoed data set out.

**Cause.** Such a commit was taken for one that no atlas key had signed.

**Fix.** Nothing is published until later rules replace it. Any member can write such a commit, and so stop publications
until then.

**Test.** `TestRulesThatHaveLostTheirTextPublishNothing`.
