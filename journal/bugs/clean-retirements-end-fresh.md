# Witnesses that retired together left no sync fresh

**Found by** the tests of operations.

**How it showed.** Six witnesses of nine stations ran `retire` at once, and each was switched off when that had exited 0. In 3 fleets of 5, `status` then said that they had been
retired out of reach, and no sync was fresh until `repair --accept-loss`. Nothing was lost.

**Cause.** `retire` waited for the station's data to be handed on, but not for the new witnesses to have heard the earlier ones. By the code, a hearing counts only answers that name the same witnesses,
and doesn't wait for a retired station. So while rosters differ it can note a loss, which the next hearing clears only if those stations are still there.

**Fix.** `retire` ends only when none of the witnesses in reach, nor of the six next in line, still tells of a set of witnesses with that station in it.

**Test.** `TestWitnessesThatRetireTogetherLeaveSyncsFresh`. It is a race, which that test lost only once in 20 runs before the fix, and never in 22 after. With separate processes, 10 fleets of 10 passed.
But so did 5 of 5 without the fix that day, so these counts prove little, and the fix rests on the reading above.

**Cost.** `retire` may take a hearing or two longer. It waits at most 20 s, or half its timeout, and then exits 0 as before: the witnesses may be owed by another station, which is lost for good.
So witnesses that take longer than that to hear it can still ask for `repair --accept-loss`.
