# `gc` outlived its timeout behind a collection that got nowhere

**How it showed.** In [the check of the promises](../promise-checker.md), `gc --timeout 2s` exited 3 after 4.8 s, on a station with most witnesses cut off. Behind `gc --timeout 1m` it could last that minute.

**Cause.** Only another collection can be ahead of it, and while that one gets somewhere the queue is moving. But that one asks the witnesses again and again, and each answer of those in reach counted as progress.

**Fix.** To those in the queue, every try but the first is only a wait (`op.Repeating`).

**Test.** `TestACollectionThatAsksTheSameWitnessesAgainDoesNotKeepAnotherInItsQueue` in `custody`.

**Cost.** A `gc` may exit 3 behind one whose second try is slow, and succeeds. The first answers to the first try still count.

## Attempts to break it
Seed 418 was run again, with 78 `gc` commands, and broke no promise. Two of them exited 3, after 1.0 and 2.2 s for `1s`; the second's peer was paused. The test fails without `op.Repeating`: the second collection then waits the first one's minute.
