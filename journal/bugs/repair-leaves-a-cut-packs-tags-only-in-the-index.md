# `repair` left the notes of a cut pack only in the index

**Found by** the tests of the operator's tools.

**How it showed.** After an older pack was cut short, `repair` exited 0. The next rebuild of the index dropped a tag and a kept query.

**Cause.** A scrub compared a pack's batches only with its own marks, which had gone with them.

**Fix.** [The opening finds the cut](all-copies-true-with-a-cut-pack.md), and writes all notes again, as for a pack that is gone.
The receipt of an earlier folder has no sizes, so a scrub also compares the batches with the receipt's count.

**Test.** `TestCutPack_isLost`, `TestCutPack_ofAnEarlierFolderIsMendedByAScrub`.
