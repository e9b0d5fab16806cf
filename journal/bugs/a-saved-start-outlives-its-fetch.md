# The saved start of a node outlived the fetch that brought it

**Found by** the tests under load: `TestATransferGoesOnAfterARestart` found two parts left on the boat.

**Cause.** A start was dropped when its node came first in a frame, or else when the next request began. If the node came among others in the last request, its file stayed until another fetch.

**Fix.** A boat's fetch drops such starts at its end.

**Test.** `TestTheStartOfANodeThatComesAmongOthersIsDropped`.
