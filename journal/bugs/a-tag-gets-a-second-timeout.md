# `tag` got a second timeout to claim its root

**How it showed.** In a recording (seed 849), `tag` on a boat with no link exited 0 after 7.0 s, with `--timeout 3s` (promise 14). That run has no trace.

**Causes, by the code.** Telling the stations of a tag started afresh, for up to 4 s, whatever the command had lost. And before that it waited for a lock, which a serving boat's upkeep holds for 4 s at sea as it tries to tell them of earlier tags.
That wait and one timeout are just 7 s.

**Fix, at sea.** On a peer with no link to a station, `tag` and `tag --delete` give both only what is left of the timeout, and at least 0.5 s.
A claim that was not confirmed is shown by `status`, and made again by upkeep or the next `sync`. The claim in a `sync` still has a timeout of its own. `tag --share` no longer waits for that lock beyond its timeout.

**Tests.** `TestATagAtSeaGetsNoSecondTimeoutToBeClaimed` and `TestATagDoesNotWaitOutAClaimThatUpkeepIsMaking`, which fail without the fix.

**Cost.** A boat that has spent its timeout, and has yet to dial a station, may end before it has reached one. The next `sync` then claims the root, and says so if the tag came too late.

## Still open
In port the claim still has a timeout of its own, of at most 4 s, and first waits for any claim that upkeep is making. The tag is saved by then, so the command exits 0 if no station answers. `TestKnownBugATagGetsASecondTimeoutToBeClaimed` shows it.

To cut it short there too was tried, and taken back. The claim may then reach no station, so that the root is collected, or the command may exit 0 without the word that the tag came too late.
`TestATagInPortWhoseTimeoutIsSpentStillHearsThatItCameTooLate` fails with that.

## Afterwards
The claim has what is left of the timeout and 1.25 s more, in port as at sea. [One clock](../one-clock.md) has the fix, and the new names of the tests.
