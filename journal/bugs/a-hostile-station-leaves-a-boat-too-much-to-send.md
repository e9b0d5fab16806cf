# A hostile station left a boat with too much to send, also after it was revoked

**How it showed.**
- It answered a `join` with a proof of 64 kB. The boat put that in the header of every request, which no station takes. It could never sync again.
- It gave a boat lists of stations of 7 MB each, in other signers' names. Each of the boat's swaps then began with 51 MB.

**Cause.** Boats kept both unchecked.

**Fix.** A boat keeps a proof only if it is valid. It keeps and shows only lists of up to 64 KiB that a station of its roster has signed. That also clears those that it has.

**Tests.** `TestAFalseProofOfAJoinDoesNotOutlastItsStation` and `TestAHostileStationLeavesNoListThatWeighsDownSwaps` in `internal/attack`.

**Cost.** Up to eight signatures are checked at each call and swap.
