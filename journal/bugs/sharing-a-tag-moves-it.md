# `tag --share NAME` moved the peer's own tag to the head

**Found by** the tests of the guards.

**How it showed.** The head was shared under that name, for good, with exit 0. The root that had been tagged was then collected.

**Cause.** An empty ROOT meant the head, and nothing looked for a tag of that name before the name became final.

**Fix.** If the peer has such a tag, its root is the one that is shared. Any other is refused before the witnesses are asked.

**Test.** `TestTag_is_not_moved/by_sharing_it` in `test/e2e/tags`.
