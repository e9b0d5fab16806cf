# On a slow link, work that was moving was cut off

**How it showed.** On a link of 64 kbit/s, `history` of a record that came in a commit of 20,000 edits exited 3 after 18 s without `--timeout`, and after 13 s with `10s`, at every try.
At 88 kbit/s down, 44 up and a round trip of 1.8 s, so did a query of 2,000 records, once. With `d609c87`, `history` failed too, and so did `sync --timeout 10s` of 2,000 edits at 64 kbit/s.

**Cause.** A block of commits, a batch of nodes, a page of a recipe or a long answer was progress only once it was whole. A block has hundreds of kilobytes, and each try began it afresh.
And with `sync FILTERS`, the refresh of kept areas waited behind the prefetch's data on the same link, and ran out of time.

**Fix.** Each 16 KiB that a station sends a boat towards an awaited node is progress, and so is a message that has been arriving for a second. Only more of it than the same wait has had before counts (`op.Arriving`).
A station counts a step of an upload for each 16 KiB of a block, also of one that it held already, so that a resumed attempt can be compared with the last.
A refresh that fails while the prefetch moves is run again once that has ended.

**Tests.** `TestALongAnswerThatIsStillArrivingIsProgress` in `exchange`, `TestABlockThatIsStillArrivingIsAStepOfItsUpload` and `TestANoticeThatIsStillArrivingIsProgress` in `internal/attack`,
`TestOnlyMoreThanEverOfALongThingRenewsAWait` in `op`, and `TestAStepThatAPrefetchHasHeldUpIsTriedAgainAfterIt` in `boat`. That `history` now answers after 84 s.

**Cost.** A hostile station can keep a boat's read going with noise, as it could its `sync` with notices. A boat's bytes, and those that a station receives, still count only as whole nodes. No message changes.

## Attempts to break it
Twenty commands were run with no timeout, `10s` and `4s`, over emulated links: those two, 2 Mbit/s at 0.9 s, and 1 Mbit/s at 0.6 s with 8% loss each way. No short answer exited 0.
A timeout must still cover the time to connect and to carry some 32 KiB, and whatever the command's other requests have put on the link before those: `4s` is too short at 64 kbit/s.
At 1.8 s, connecting takes 4 s and a full queue 6 more, so `10s` is too short there for a large `sync`, and often for reads. Even without a timeout, one `keep` there got nothing in its first 15 s.

Each caller of `op.Arriving` was then read for bytes that could count again and again. None was found but a hostile station's. Two other things broke, and are fixed.

- **A wait remembered a node for every 16 KiB that it fetched,** until it ended. It now notes no part that comes within 0.1 s of other progress. If that node is sent again, it may renew the timeout once more. Test: `TestAWaitOnAFastLinkDoesNotRememberEveryNode` in `op`.
- **A resumed upload was cut off while it moved.** A boat took an upload for had once it had written all of it, though it might still lie in buffers. If the link then broke, no step of a later attempt counted.
  Now those of the same station do, where they go further than before. Test: `TestAnUploadThatWasAllSentButCutOffGetsFurtherWhenItResumes` in `internal/attack`.

The tests in `op` and `boat` each fail with their rule taken out, in either direction. `TestACallMovesTheHeadAfterAPrefetchThatHeldThatUp` fails if `handOver` doesn't call `beside`.
