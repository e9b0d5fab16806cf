# After `retire`, a young commit's root was collected early

**Found by** the tests of earlier fixes.

**How it showed.** With a retention of 20 s, an only station handed over to a new one. A root of 9 s before was then collected, and its commit could not be reverted.

**Cause.** Only the stations that held a commit as it settled note that its base was built on. They told that to each collection, but didn't hand it on.

**Fix.** `retire` gives those notes to every remaining record keeper. A first try sent only those that matter under its own retention, which failed for an heir with a shorter one.

**Test.** `TestRetire_HandsOnWhichRootsWereBuiltOn`.
