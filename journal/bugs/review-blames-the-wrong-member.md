# `review` counted a value for the member whose hand-in was undone

**Found by** the recorded check, after the fix of [`review-counts-an-undone-change`](review-counts-an-undone-change.md).

**How it showed.** Two boats wrote the same value, and one's hand-in was undone. That boat still had one record changed, and the other none.

**Cause.** A value had one author, the last commit that changed its field to it, and a revert of that very commit didn't take that away.

**Fix.** An undone commit and its revert cancel each other. They count only for a value that no other commit explains, as when a revert leaves a field alone.

**Test.** The end of `TestReviewGoesByWhoWroteEachValue`.
