# `all_copies` was true although a pack was cut short

**Found by** the tests of the operator's tools.

**How it showed.** A station started with 33 MB missing from an older pack, and said that it held its whole share.

**Cause.** The opening asked of older packs only whether they exist, and the index was not compared with their sizes.

**Fix.** The receipt also has each pack's flushed size. A shorter file is reported on opening as a missing one is, or within five
seconds by a peer that serves. No chunk past the cut counts as held, whatever the receipt says.
To look for a mark at each pack's end would need no new record, but a pack that ends in a torn write has none.

**Cost.** The receipt is about twice as long, and is written after each fsync, where it was only after those with new notes.

**Test.** `TestCutPack_isLost`.
