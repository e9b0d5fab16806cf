# A manual boat was swapped with, unasked

**Found by** the tests of `d98252e2`, in the part named *guards*.

**How it showed.** At sea, an automatic neighbour moved a manual boat's head within seconds, so a patch replaced a value that it had never shown.

**Cause.** A swap didn't say whether a person had asked for it.

**Fix.** An automatic swap has a method of its own, which a manual boat refuses before anything is exchanged. So its commits now leave it only on a
`sync`, on either boat.

**Test.** `TestManualBoat_TakesOnlyASwapThatAPersonAskedFor`.
