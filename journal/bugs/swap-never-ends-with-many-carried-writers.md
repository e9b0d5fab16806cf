# A swap waited for the shore once for each carried writer, and locked out writes

**Reproductions:** `swap-never-ends-with-many-carried-writers`, `stranded-commits-lock-a-boat-in-every-swap`.

**How it showed.** With 40 carried writers every swap at sea exited 3 after 15 s, and a `put` meanwhile did too.

**Cause.** `Unpack` held the write turn while it tried each carried tip, and each try waited 500 ms for a station.

**Fix.** `Unpack` works on a sealed copy of the head, and takes the write turn only to save. It first saves the commits as carried, so they get through
even if the swap is then cut. After one wait in vain it uses only what is aboard. Sending, and either boat's checking, count as progress.

**Test.** `TestASwapWaitsForOtherPeersOnceAndLetsPutsGoOn` in `internal/atlas`.

**Cost.** One more fsync in a swap. A commit whose parent names one that neither boat has is carried, even if a station in reach could supply that.
