# An import brought back a field that a put had removed

Covers `removed-field-comes-back`.

**How it showed.** Another member put a record without a wrong field. The row was corrected in another cell and imported again, and the field was back, with no conflict.

**Cause.** A put stores nothing for a field that it leaves out, so there was nothing to conflict with. That is the merge rule, which stays.

**Fix.** In port, the import is refused if none of the earlier import is left in the record, and the row has a field that the record lacks. At sea the row is marked in the import log.
The next sync that settles makes the same check at the import's parent, and unsets each such field in a commit on that parent, which is then a conflict.

**Test.** `TestAnImportDoesNotBringBackWhatAPutRemoved` and `TestAFieldThatAnImportAtSeaBroughtBackBecomesAConflict` in `internal/atlas`; `TestASyncShowsTheFieldThatAnImportAtSeaBroughtBack`.

**Cost.** The log has only a digest of the earlier row, so a column that is new is treated like one that was removed. The sync after such an import fetches the corrected rows' records,
as an import in port would have, and makes a second call if it wrote.

## Attempts to break it
**Broken three ways, and fixed.** The field came back in silence:
- if the row was corrected twice before the sync, as only the last import was checked, and that had found the one before it. The log now names the first unchecked import, and the check goes back to that one;
- if the put had left no field. Every corrected row is now checked at its parent (both in `TestARemovedFieldIsContestedAfterSeveralCorrectionsAtSea`);
- if the import's parent had been collected. The sync also waited out its timeout for that root. It now reads the commits of the displaced values, which are never collected,
  to see whether a put wrote them (`TestASyncShowsTheFieldThatAnImportOnACollectedRootBroughtBack`).

A crash between the sync's commit and its save of the log makes no second commit, even after the conflict was resolved (`TestAFieldIsNotContestedTwiceAfterACrash`).
A put that the boat had not received when it imported is concurrent with the import. By the merge rule, that has no conflict with a field that it leaves out.

**Cost.** That sync reads all corrected rows at their imports' parents, and not only those that others had written.

## A record that a put had emptied, on a collected root
**Cause.** An import leaves no trace of a put that had no field, and the root that had it is gone.

**Fix.** Any root will do that holds the import's parent and not the import, and the station's head at the start of the call is one. The boat now notes that head, and checks there. That costs the same in an atlas of any size.
If the import was ashore already, or that root is collected before it is read, the boat reads the commits of its parent for such puts, as `history` does, up to 250,000 edits.

**Test.** `TestAnImportOnACollectedRootDoesNotRefillAnEmptiedRecordInSilence`; `TestRemovedFieldsAreFoundAtTheStationsRootHoweverLargeTheAtlas` and `TestRemovedFieldsAreFoundInTheCommitsIfNoRootIsLeft` in `internal/atlas`.

**Cost.** A new note. No message has changed: such a call says that it prefetches, and so gets no padding. On a collected root, a field that a concurrent put has left out becomes a conflict too.

**In a large atlas.** A put that matters came after the row's import. So a new import log notes the root on which it starts, and if the atlas has too many edits, only the commits since then are read
(`TestRemovedFieldsAreFoundInTheCommitsSinceTheFirstImportOfALargeAtlas`). **Cost:** a note, in folder 4.

**Still open.** All of these together (`TestKnownBugACarriedImportRefillsAnEmptiedRecordInALargeAtlas`): a put of no field; the import came ashore by another boat, or by a call that ended before it had settled;
the boat's next sync comes after the roots before the import were collected; and the atlas has got over 250,000 edits since the folder's first import, or in all if an older build made that.
Then the record has the same bytes with the put as without it, and only the put's commit tells. Nothing lists commits by record, so all of those would have to be read, over a boat's link.
Nor can the put leave a trace, as by a null: the format forbids that, and older peers would refuse the commit.
To assume the put would make a conflict of every field of every row that such a boat has corrected.
