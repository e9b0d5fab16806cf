# A young commit's root was collected with its older base

**Found by** the tests of operations.

**How it showed.** With a retention of 30 s, a root that was 17 s old could be neither read nor reverted. By default, that is a commit of day 29 at sea, a day later.

**Cause.** A commit's root is read over its base, and only the base had an age.

**Fix.** A root's retention starts again when a commit on it settles (`custody/builton.go`). Only the few stations that hold the run know of that. They note it, and each collection's inventory, which asks all stations anyway, brings those notes.
A claim for each call would have reached most witnesses, but costs every call a round of writes. So the root can still go early if all those stations are down at its first collection after the call.

To tell of every commit would make each report as long as a month of calls. So a commit that settles within a hundredth of the retention after its base was the head is left out, and every root stays that much longer.

**Cost.** The root that a boat sailed with stays for up to two retention periods.

**Test.** `TestRetention_StartsAgainWhenARootIsBuiltOn`.
