# A killed sync's conflicts, and rows that doubled at sea

## A sync that is killed before its report
The stations' list of suspects holds only for the root that they return. A sync that failed after its count added all its records to the note
for the next, but one that was killed could not. Conflicts that arose before the next sync then went uncounted.

**Fix.** The note has the sync's commits from the start, and the step for a failure is gone. Their records are read only if a later sync finds
them there. A sync with commits now writes and deletes that note, with no sync of the disk of its own. `TestASyncThatIsKilledLeavesAllItsRecordsToTheNext`

**What is left.** The note is deleted just before the result is returned, so a kill after that loses the output, as of any command.
An automatic sync still notes only what the stations list. A conflict that a later commit causes is counted by that commit's sync, and not by the
boat's next. To note every record would have a serving boat rewrite up to 16,384 ids at each call, and send them over its link at the next `sync`.

## Ids that an earlier version made otherwise
At sea, nothing shows whether another member has imported a file under the ids of folder version 10. A heading with a unit got a warning,
and loose accents none. Both doubled the records.

| Option | Outcome |
|---|---|
| Refuse everywhere | Stops each new log with `eventDate (UTC)` at sea, in atlases that no earlier version has ever touched |
| Refuse on a folder that was upgraded | Misses a boat that joins afterwards |
| Refuse, unless the atlas was created with version 11 or later | Built, and taken out again. A Mac may have handed out any accented name loose, so in an upgraded atlas it stopped each new `Tórshavn-3.csv` or `--dataset Ísafjörður` at sea, for good |
| **Count and name the rows, unless the atlas was created with version 11 or later** | Chosen. Earlier protocols are refused, so such an atlas has no old ids |

So the doubling stays a [known issue](../../README.md#known-issues), but is never silent, and a `revert` ends it. `init` signs one more statement of 66 bytes into the roster.
That also spares a new atlas the refusal for the ids of folder version 1, which met any row with a date of its own under a dated event.
`TestImportAtSea_countsRowsThatMayBeUnderOldIDs`
