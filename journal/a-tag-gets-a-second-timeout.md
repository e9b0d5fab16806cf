# `tag` got a second timeout to claim its root

**How it showed.** In a recording (seed 849), `tag` on a boat with no link exited 0 after 7.0 s, with `--timeout 3s` (promise 14). That run has no trace.

**Causes, by the code.** Telling the stations of a tag started afresh, for up to 4 s, whatever the command had lost. And before that it waited for a lock, which a serving boat's upkeep holds for 4 s at sea as it tries to tell them of earlier tags.
That wait and one timeout are just 7 s.

**Fix.** `tag` and `tag --delete` give both only what is left of the timeout, and at least 0.5 s. That is enough to keep the root: a station saves a claim as it arrives, before it tells the others.
A claim that was not confirmed is shown by `status`, and made again by upkeep or the next `sync`, as at sea. The claim in a `sync` still has a timeout of its own. `tag --share` no longer waits for that lock beyond its timeout.

**Tests.** `TestATagGetsNoSecondTimeoutToBeClaimed` and `TestATagDoesNotWaitOutAClaimThatUpkeepIsMaking`, which fail without the fix. The first was a known bug's test. It has the same limit, but may try again on a busy machine, and also checks that the station was told.

**Cost.** A `tag` that has spent its timeout may end before the stations answer, or on a slow link before it has reached one. The next `sync` then claims the root, and says so if the tag came too late.
