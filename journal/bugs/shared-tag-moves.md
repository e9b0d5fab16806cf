# A shared tag could be given twice

Covers `shared-tag-moves` and `paused-station-moves-a-shared-tag`.

**How it showed.** Two members were both told that they had one name, for different roots, and readers got first one and then the other. It took a witness with an
empty disk, or a station that was paused while it saved the tag. Deleting a tag and sharing the name again did the same to every boat that had the old entry.

**Cause.** A witness counted whether or not it had caught up. And a station signed the entry before any witness had accepted it, while the earlier of two entries won.

**Fix.** The witnesses first agree on the root, by Paxos, and only then is the entry signed. Letting each witness accept just one root would be simpler, but a split vote would
then spoil the name for good. The votes are entries too, so a station catches up with them as with all others. Only witnesses that say in their answer that they have caught up count.
A station that isn't serving catches up in order to share a tag. An entry is held in memory only once it is on disk. A deleted tag keeps its root, and its name can be shared again only for that.

**Tests.** `TestAWitnessWithAnEmptyDiskDoesNotCallATagFree` and `TestTheNameOfADeletedTagNeverMeansAnotherRoot`; in `internal/directory`,
`TestAStationThatIsHeldUpTakesNoTagFromAnother` and `TestOnlyWitnessesThatHaveCaughtUpCount`.

**Cost.** Sharing takes four rounds among the witnesses, in place of three. A name that was shared by mistake is used up. Stations keep two more entries for each tag
(`ballot/` and `proposal/`), and a deleted tag's value is `deleted ROOT`, which older builds read as no tag. Names that older builds deleted are free.

## Attempts to break it
Two ways were found to have a root count as agreed that a later vote would miss. The tests are in `internal/directory`.
- **The witnesses change.** A station with the old roster counted the old witnesses, from which the new ones may have caught up already. An answer now names its witnesses (a new field between stations),
  and counts only if they are the asker's, from the start of a round to its end (`TestStationsThatHaveOtherWitnessesDoNotCount`). While two stations differ on that, they don't count for each other.
- **A witness is wiped** after it took the proposal, and catches up before the others have it. The proposal is now sent twice, which costs a fifth round (`TestAProposalOutlivesAWitnessThatIsWipedDuringTheVote`).
  It would now take a wipe within each of the two rounds. And a tag is given only once most witnesses have its entry, which they [don't take over another](a-hostile-station-moves-a-shared-tag.md).
