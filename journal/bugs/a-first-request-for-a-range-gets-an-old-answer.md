# A first request for a range got an old answer

**Found by** libraries and standards.

**How it showed.** After somebody's `HEAD` and a commit, `wget` joined the new answer to the rest of the old one.

**Cause.** Any request with a `Range` passed for the sequel of that `HEAD`.

**Fix.** A range from the start gets the current answer, and one that may be of either gets 409. Every answer of
`/api/query` is now read once more, for its `ETag`. See [ranges of one answer](../ranges-of-one-answer.md).

**Test.** `TestRanges_areOfTheAnswerThatTheirAskerBeganWith`.
