# One author that a harbour didn't know kept all of a boat's commits aboard

**How it showed.** Two of five stations were cut off from before a boat joined. An older boat handed over there as usual, until it swapped with the new one. After that none of its commits was taken.

**Cause.** A station can't tell without the witnesses whether [a new author is a member](a-used-token-still-admits.md#a-station-that-is-cut-off), and failed the whole call.

**Fix.** Only that author's runs stay aboard, unless a member's commit builds on them, in which case even a revoked author's are taken. The others settle. If the runs that stay are in the boat's head, `sync` exits 3 and names them.

**Test.** `TestAnAuthorThatAHarbourDoesNotKnowKeepsNoOtherCommitAboard` in `internal/attack`.

**Cost.** None.
