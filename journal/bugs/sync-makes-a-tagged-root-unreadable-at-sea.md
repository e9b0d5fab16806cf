# A sync makes a tagged root unreadable at sea

**Found by** a test of boats and links.

**How it showed.** A kept area could be read at a tag made after a swap, until the next sync.

**Cause.** The records under the tagged edits were found through the pins, which went when the head settled.

**Fix.** When the head leaves a base that has a pending tag, the pins stay with that base, and collections keep them.
Such a move reads the pending edits once more.

**Test.** `TestAKeptAreaStaysReadableAtATagMadeAfterASwap`.
