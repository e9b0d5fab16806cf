# Returned roots were not replayed

Covers `returned-roots-are-not-replayed`.

**How it showed.** A builder was lost before its segments were copied, and the stations restarted. The head was replayed, but a root that
an earlier `sync` had returned stayed unreadable for 15 minutes, and was then rebuilt from all commits.

**Cause.** A repair pass put a node or a segment in its `seen` set as soon as one root had listed it. Other roots that shared a lost segment skipped
it, and left the queue as if they were whole. One of them then served as the base of the replay, which found nothing to make.

**Fix.** `seen` now has only nodes under which the station's whole share is held. A pass still tries each segment once (`fetchOnce`), but
every root that lists it waits for that try, and has a gap if it fails. So a root that is not queued is whole, and the oldest gap is replayed from the root before it.

Two things made up for the old set, and are gone: the full pass after a root that had failed was collected, and giving up older roots along with one that had a gap.

**Test.** `TestASegmentThatManyRootsShareIsReplayedFromBeforeTheOldest`, with 71 roots.

**Cost.** While a segment is lost, each pass walks the path to it once for each root that lists it. Roots that are fetched together may walk the same new nodes.

## Attempts to break it

With `seen` again given the nodes above a lost segment, the test still passed, as its roots share no node of a top tree.
`TestASegmentUnderANodeThatManyRootsShareIsReplayedFromBeforeTheOldest` then fails, and passes with the fix.
