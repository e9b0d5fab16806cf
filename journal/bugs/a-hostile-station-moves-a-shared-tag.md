# A hostile station moved a shared tag, and a deleted one came back

They had no reproduction, and were found by reading.

**How it showed.** A station that was not revoked signed a later entry for a tag, with another root, and every peer took it. And where an older build had deleted a name, or
shared it again, and the signer of that was revoked, one station that still had the first entry brought that back everywhere.

**Cause.** Of two entries with different roots, the version and the signers decided. Neither shows which is true.

**Fix.** No entry gives a tag another root, or frees its name, on one station's word. A peer that is offered such an entry asks the witnesses, and takes it only if most of them hold it (`arbitrate`).
A true tag is on most witnesses before anybody is told of it, so that also puts right a peer that heard a false one first. A witness that has refused an entry doesn't count for it.
A tie goes against a revoked signer.

**Tests.** In `internal/directory`: `TestAStationThatIsNotRevokedMovesNoTag`, `TestATagThatAnOlderBuildDeletedDoesNotComeBack`, `TestAWitnessThatHoldsAnotherRootDoesNotCountForATag`.

**Cost.** One call to each witness for an exchange that meets such an entry. A boat that can't dial most witnesses keeps the root that it has. No message has changed.

## A boat's first word of a tag

A boat or reader that had never heard of a tag believed the first station that told it, and might never call at another. It now asks the witnesses whether they hold each new tag, and takes the entries of those that don't,
which brings any dispute before `arbitrate` (`crosscheck.go`). It notes that this is due before it saves the tag, so a station that stalls until the command ends only puts it off to the next call.
`TestABoatThatFirstHearsOfATagFromAHostileStationAsksTheWitnesses` was the known bug's test.

**Cost.** A note, `unconfirmed/`. A call that brings new tags dials the other witnesses once, and waits for most of them, at most 0.5 s and six round trips.

**Attempts to break it.** If the witnesses took longer than that, as they do when the hostile station is near and they are far, the boat never asked again. It now asks at its next call, for 3 s, and then at most once an hour
(`TestABoatAsksAgainAboutATagIfTheWitnessesWereTooSlow`). That costs a note, `unconfirmed-asked`. A boat that can never reach most witnesses, and gets no refusal from them either, has one sync an hour take up to 2 s longer.

## Still open

A boat that can't reach most witnesses still believes that station (`TestKnownBugABoatThatReachesTooFewWitnessesBelievesAHostileStationsTag`). It hears the same bytes as from an honest one with two down,
which must be believed (promises 15 and 61). A serving boat also reads the false tag in the moment before the witnesses answer. If witnesses were away when the tag was shared, and a hostile witness tells them first, they may together be a majority.
Entries that most witnesses sign would stop both, but every tag that exists has one signature, and must be believed. A false one would look like those.

Hiding each tag until most witnesses had confirmed it was built and run. The false tag was then not believed. But with three honest stations, two of them down, a boat's query of a true tag exited 3,
where it is answered now. A boat behind a gateway would never read any. That breaks promise 15 with nobody hostile, so it was taken out.

## Attempts to break it

`arbitrate` was only read, and no way was found for one station to move a tag. If the witnesses hold two roots for a name in equal numbers, and neither signer is revoked, each keeps its own,
and `all_copies` stays false, until another witness is added or a signer is revoked. That takes a hostile station, or a tag that was shared twice in a way that is itself a known issue.
`TestKnownBugWitnessesThatAreEvenlySplitOverATagNeverAgree` shows the split. Breaking the tie by the entries' order was tried. The witnesses then agreed, but a hostile one that wrote a later version moved a tag on the honest half too, so it was taken out.

No other rule can do better. Let A and B hold one root, and C and D another. Perhaps D is hostile, helped A and B to confirm the first while C was away, and then told C the second. Or A is, and did the same the other way round.
B and C have heard the same in both cases, and A and D say the same. So whichever root won, in one case a tag that was confirmed would move. Only the operator can say who is hostile, by revoking it.

## Since then
Witnesses endorse tags, so a boat needs no one station's word, and a confirmed tag wins an even split. See [limits-of-freshness.md](../limits-of-freshness.md).
