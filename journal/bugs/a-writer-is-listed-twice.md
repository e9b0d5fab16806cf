# `log --writers` listed a writer twice

**How it showed.** After a commit, a sync and another commit, both were listed as that writer's latest, which means a fork. Two peers with different bases gave different lists for one root. Found by [the check of the promises](../promise-checker.md).

**Cause.** The pending tips and the last commits of each base were joined, and only equal ones were left out.

**Fix.** A commit is left out if a pending one or another base's follows it. The ends of a fork's other branches stay.

**Tests.** `TestAWriterWithSettledAndPendingCommitsIsListedOnce`, and `TestAWriterHasOneLatestCommitOnEachBranch` in `internal/atlas`.

**Cost.** None. It still fetches no commits, so a forked writer's end stays listed beside a later pending commit whose run the peer lacks.

## Attempts to break it
In 600 random histories of four peers, half with a forked writer, each peer's pending root had the same list there and on a station as the settled root of the same commits. Nothing broke.
