# A merge was called collected as soon as its tag went

**Found by** the tests of the fixes to [merges](merge-root-needs-its-station.md), which had caused it.

**How it showed.** 0.2 s after `tag --delete`, another boat's read of the root exited 1.

**Cause.** The tag's alias went with the tag, and the merge's own had expired while the tag stood.

**Fix.** A withdrawn tag's alias counts as a merge of that moment.

**Test.** `TestMerge_OutlastsItsTag`.
