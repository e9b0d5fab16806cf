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
If the import was ashore already, or that root is collected before it is read, the boat reads the commits of its parent for such puts, as `history` does.

**Test.** `TestAnImportOnACollectedRootDoesNotRefillAnEmptiedRecordInSilence`; `TestRemovedFieldsAreFoundAtTheStationsRootHoweverLargeTheAtlas` and `TestRemovedFieldsAreFoundInTheCommitsIfNoRootIsLeft` in `internal/atlas`.

**Cost.** A new note. No message has changed: such a call says that it prefetches, and so gets no padding. On a collected root, a field that a concurrent put has left out becomes a conflict too.

**In a large atlas.** A put that matters came after the row's import. So a new import log notes the root on which it starts, and if the atlas has too many edits, only the commits since then are read
(`TestRemovedFieldsAreFoundInTheCommitsSinceTheFirstImportOfALargeAtlas`). **Cost:** a note, in folder 4.

**However many edits there were since.** The search was still left out if those were over 250,000, and the fields came back in silence. Only the put's commit tells: the record has the same bytes with it as without,
the format lets it leave no null, and to assume it would make a conflict of every corrected row. So the search now [has no limit](patch-on-a-collected-root-revives-a-record.md#however-large-the-root).
It goes back to the rows' last checked imports, and leaves out what those had seen. A put counts if it had seen all of the folder's checked imports, as it does where the root is left.

**Test.** `TestACarriedImportDoesNotRefillAnEmptiedRecordInALargeAtlas`, which has the check of the known bug's test.

**Cost.** If corrected rows came ashore by another boat or by `sync --no-wait`, and their parent is collected before the next full sync, that sync fetches all that the atlas got between the rows' last import and the voyage.
That is about 45 bytes an edit, and it does so for each such import, and each 16,384 rows. Its own commits have settled by then. If it is stopped, the next sync goes on with what is in the cache. No format has changed.

### Attempts to break the search
**Broken, and fixed.** With processes, a boat handed 20 corrected rows over with `--no-wait`, in an atlas that had got 600,000 large records. Its next sync fetched 66 MB, where `fd2c534` fetched 8 kB and missed the conflict.
On a disk of 48 MB that filled the store to its reserve, and the check failed. So did that of each later sync, and no removed field was ever contested. No collection can drop what work under way has fetched.
The search now keeps nothing once the disk has under 1 GiB free. The same sync then ended with its conflict, and a folder of 56 kB
(`TestASearchOfMoreCommitsThanFitLeavesTheDiskAlone`, and `TestChunksThatAreNotToBeKeptAreOnlyPassedOn` in `internal/exchange`).

**Cost.** On such a disk it reads four runs at a time, and a search that is stopped begins again.

**Broken, and fixed.** At 100 kB/s, through a proxy with large buffers, each search failed after 3 s, although data was arriving. It asked for several large runs at once, and some requests waited behind megabytes of the others.
The check failed with it, so not even a put that had left some fields was contested. Only runs of 2,048 edits in all are now asked for together (`TestASearchFetchesLargeRunsOneAfterAnother`), and the search goes on over that link.
**Cost:** two round trips for each such group.

**Not changed.** The search has the import lock and the turn to sync. So imports wait for it, and a serving boat's later commits wait for a `sync` by hand, which stops it. docs/files.md says so.

## Closed by the merge rule
A put now leaves a [stamp](../sources.md). A field that only imports have, and that another whole write left out, is a conflict
with a null, whether or not the import had seen that put. No check at a sync, and no search of commits, is needed.

**Test.** `TestResolve/import_beside_a_removal` in `test/e2e/undo`.
