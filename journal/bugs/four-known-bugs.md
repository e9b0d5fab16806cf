# Four known bugs: two fixed, one in part, one only counted

Nothing was timed. Before any change, the 30 reproductions of wrong answers passed.

## A sheet at sea undid a put
A put leaves no trace of what it replaced, so a sheet with no root reads the row's parent to tell a correction from a first value. Out of reach,
it took the value for a first one, and warned.

| Option | Verdict |
|---|---|
| Read the peer's earlier roots, as [before](../breaking-sheets-and-folders.md#a-sheet-at-sea) | Deleted. They can show that a value is a correction, and never that it is a first one: the row that they have has a parent too |
| Replace now, and add the conflict at the next sync | The put is lost if the commit goes ashore by another boat. A `revert` of the sheet would leave the second commit |
| Keep both now, and resolve at the next sync | Loses nothing, but has the same stored note and second commit |
| Refuse | The user's way out is the same, and they lose the rest of the sheet too |
| **Keep both** | Chosen. The sheet's value shows, as it is the later |

**The price:** at sea, a typed table over another member's records gives a conflict for each changed cell, even in a new column. An edited export doesn't,
nor do the member's own records, and the warning says so.

The same loss came in port once the parent was collected, which is so for every record after 30 days. To keep both there would have made conflicts of most
tables for good. `history` would tell, at a round trip for each record. But commits are never collected, and an import that lists no writer removes nothing.
So the row's commit is read once, and such a row is a first one unless it hides something. An old put, or a corrected row, keeps both in all its fields.

## An import filled a field that another's revert had emptied
What another member's revert brings back is pinned, so that the importer's next row contests it. The null by which it empties a field was not. It is now, in
the code and in the model. Reverts that were made before keep their meaning. editcheck's seeds 6000 to 6399 pass, with 6312, which had found it.

## A no-break space
The index has a name's bytes, and existing roots keep their hashes, so only the search can change. It now looks a name up with each mixture of plain and
no-break spaces, as it did with accents. For a genus and an epithet that is one more range, after the genus's last species: at most one more leaf.

A species that an earlier build kept lacks that leaf. To exit 3 there, as a polygon without its margin does, would have ended the commonest search of each boat
that upgrades at sea. It searches as before, and says so. The next sync fetches the leaf.

**An invisible character** may stand anywhere, and was left open at first. One rule now covers both, and the mixtures of spaces are gone: a name that looks like the
one sought first differs from it by an odd character, so the search selects the keys in which one follows any start of the name. That is one more leaf for each point at
which another name branches off. To clean the name as it is written would change what `put` gives back, and mend no stored record. To file it under its clean form would change roots.

A new boat's first search among the 74,597 published records, with segments of 2^10 entries, before compression:

| Name | Matches | Leaves before | After | kB before | After |
|---|---|---|---|---|---|
| Mola tecta | 0 | 1 | 5 | 43 | 131 |
| Abra alba | 29 | 3 | 5 | 104 | 152 |
| Lanice conchilega | 34 | 2 | 5 | 110 | 159 |
| Spiophanes bombyx | 217 | 7 | 10 | 221 | 284 |
| Diomedea exulans | 6,375 | 199 | 202 | 1,800 | 1,900 |

A species that an earlier build kept now always lacks some of those leaves, so at sea each search of it spends two seconds asking for them, and warns, until the first sync.
At first that also met a species within a kept genus, and left out its odd names, which were aboard (`TestSpecies_ofAKeptGenusIsSearchedWholeAtSea`).

The leaves come in the same walk. The cost grows with the logarithm of the number of names, and not with the matches. `TestSpecies_findsANameWithOddCharactersAnywhere`

## Ids that were made without a date
Only another member's import is doubled. The member's own is refused at sea by its ledger, which three files of a real folder 10 confirmed.

At sea, an atlas with the old records and one without look the same. The old id can't be kept, as it doesn't tell one day's rows from another's. To refuse would stop each
new log with `eventDate (UTC)` for ever, which is ordinary work. So it stays a limit, and the import now counts and names those rows.

## Three more, from 400 seeds
The oracle's seeds 2000 to 2399 had three failures, and each failed without the changes above too.

| Seed | Wrong | Cause |
|---|---|---|
| 2280 | Product, a false conflict | A boat reverts a put, imports that id, and no longer has the record. The row was read alone, with the revert's mark, which only the undone row shows to be in no conflict. Such a mark is now left out of a row that is read alone |
| 2259 | Judge | `resolve` within a row at sea rightly leaves a value under the row, which it has not shown |
| 2226 | Product, open | An undone put counts beside an old import by the ranks of earlier builds. A revert of a later put brings back only the import. Every value that is shown is right |

## The earlier reproductions
Of the 245, 242 passed and none showed its bug. `long-voyage-can-never-be-handed-over` and `recompute-of-a-long-history-never-ends` ran out of time on a busy machine.
Their set-ups search `/dev/shm` after each commit, and other tests had left 328,000 files there. Both passed with a `/dev/shm` of their own, the first at its second try: it needs over 500 s.
Its puts cost more with each pending writer, at `d3ab02e9` too: the third hundred took 8.4 s of CPU there, and 9.7 s now, in one run each.

The third has a broken set-up. `early-protocol-1-boat-misreads-records` has a build of protocol 1 join with a new token, and wants exit 1. Tokens now name the witnesses, so that build calls the
token damaged, and exits 2. It is refused either way, and has changed nothing. With a token of folder 10, today's station refuses it with exit 1 and says to upgrade.

## Tests that changed
No second reader has checked these yet.

| Test | Now |
|---|---|
| The oracle's `corrects` | **Looser, by design:** at sea a sheet may conflict with any value of another member, and after a collection with their put or old row. **Stricter:** it must spare another's row that changed the field, at sea too, where it could do either |
| The oracle's `resolve` | If the record under a row is out of reach, the conflict must be gone from what is aboard. The whole record is compared with the model afterwards, as ever |
| `TestRootlessSheet_AtSeaCountsWhatItCannotJudge` | `...AtSeaKeepsBothAndCountsWhatItCannotJudge`. It wants both conflicts after the sync |
| `TestRootlessSheet_AtSeaIsComparedWithWhatThisPeerHad` | `...AtSeaUndoesNoRow`. Its sheet no longer edits first values, which would now conflict |
