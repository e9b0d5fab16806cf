# A station's old head came back as a root that nobody could read

**How it showed.** A station came back from a backup that was older than `--retention`. A query of its old head, which all had collected, had exited 1 and said so. Now it exited 3 on every peer,
for another whole retention period, while `all_copies` was true (promises 15, 46 and 58). Found by the tester of the operator's tools.

**Cause.** A station starts the retention of its head when it learns of a newer one. It had its own share of that root, so no repair pass found a gap, and it ignored the others' word that they had collected it.

**Fix** (`custody/outdated.go`). A station notes each root that it retains, and that another reports as collected and dates earlier. It gives that root up if most other witnesses have collected it,
it has no tag and is not in use, and all stations deny having one of its segments. So a root that the stations can still serve stays. The station is not safe until it has looked, and each collection looks again.

**Tests.** `TestAnOldHeadDoesNotBringBackARootOfWhichOnlyAShareIsLeft`, and `TestAnOldHeadThatIsWholeStays` for the other side.

**Cost.** One walk of that root's top tree, and a question to every station. Nothing is decided while a station is down.

## Two gaps

Both were found by the tester of that fix.

- **After an absence shorter than the retention period**, the others still retained the root at the station's return, and no later inventory listed it. Now the station watches the 64 roots
  that it dates furthest after another does, and asks the witnesses whether they have collected them. It doesn't adopt their time, as it may have served that head while it was cut off.
  `TestAnOldHeadIsGivenUpWhenTheOthersCollectItLater`.
- **One look was all until the next collection**, even if a station was silent or the root in use. Now it looks again, at pauses that grow to a minute. `all_copies` still waits only for the first look,
  so a root that stays can't keep it false. `TestAnOldHeadThatWasInUseIsLookedIntoAgain`.

What it takes to give a root up has not changed.

**Cost.** While it watches any root, a station sends each witness a message at each collection, and every five seconds, or five minutes in a large fleet. A read can still exit 3 until the next look.
