# `review` counts nothing for the hidden side of a conflict

**Found by** a trial of the page.

**How it showed.** A member's edits were all the hidden sides of conflicts, and one broke a rule. Review showed only zeros for that member.

**Cause.** It counts the differences between what two roots show.

**Still open.** No fix was tried, and no test shows it. The page and the manual say so, and the page warns before such a value is chosen.
