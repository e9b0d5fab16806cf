# Entry, absences and credit

A season's trial found that the page saved 30 February and a count of -3, refused `55°30.2'N`, could import nothing, and exported a
CC-BY archive with no trace of its licence. Choosing one side of a conflict of measurements lost the other side's edit. Timings below
are of this build against a6994b8, alternately, on a busy machine.

## Where a data set's credit lives
It must reach every peer, and must add no record or field to a query. None of the options but the last was built.

| Option | Why not |
|---|---|
| A field in each record | Queries would return it, or every reader would need a rule to hide it, which older builds lack |
| A record for each data set, under a tombstone | Older builds would hide it. But an import would be three commits, and the root that it returns would not be the one that added the records |
| A list that stations keep, as they do the roster | It needs new messages, and is not part of the snapshot that a paper cites |
| **The end of the import's commit message** | Chosen. It is signed, replicated and never collected already, and the dots in a record say which commits wrote it |

The price is a lookup of the runs that an answer's dots name. An import's commit has a run to itself, so no other runs are
fetched, and the peer notes what it learns. `keep` does the lookup too, so that an export at sea has its credits. The first version read the
kept records a second time for that, which took `keep` of 400,000 local records from 0.42-0.52 s to 0.88-0.96 s. Counting dots during the
one read takes it from 0.46-0.48 s to 0.50-0.51 s. A sync does no lookup, to keep it out of the port call; an export whose lookup fails says so in the file.

## Reading .xlsx
| Option | Idle boat | 100 runs of `tidewater version` | |
|---|---|---|---|
| None | 30.2 MiB | 0.92-0.96 s | |
| xuri/excelize 2.11.1 | 32.3 MiB | 1.88-1.96 s | It fills 1.3 MB of tables in every process that starts |
| thedatashed/xlsxreader 1.2.8 | 0.6 MB more, in a small program | not run | Its source ignores the 1904 date system, cuts times to the second below, and takes damaged XML for the end of the sheet |
| **encoding/xml** | no tables to fill | 1.03-1.15 s, against 0.92-1.17 s | Chosen: 240 lines, which stream the sheet |

The guess was that excelize's memory would rule it out. That fitted; the time that it adds to every command did not.

## Absences
A new field of the filter would be refused by every station of an earlier protocol, as messages are strict. Stations ignore conditions, so
`--absences` is one, on the reserved name `_absent`. The command line includes absences by default, since no filter has always meant every
record. The page leaves them out and says so.

## Flaws
They are warnings, as the database stores what it is given and an old archive's mistakes are not the importer's to correct. One function
finds them for imports, commits, `flaws` and the page. It takes the dry run of 53,176 archive rows from 0.31-0.35 s to 0.38-0.48 s, and finds none
in the four sample files of occurrences. Reading NDJSON by lines, to give a date to records with only a year, took an import of 400,000 records from 3.2-3.6 s to 3.3-4.0 s.

## Combining measurements
The merge rule is unchanged. `combine.Lists` is a three-way merge against the value before the conflict, and its result is committed like any
other resolution. Measurements rarely have ids, so rows are paired first by equality and then, in order, by type and event. Pairing by position
alone would take the removal of a first row for an edit of all the rest. If two edits change the same cell, nothing is offered.
Cells were first compared by their bytes. That refused two edits made with `jq`, which had written an untouched `11.00` as `11`; they are now compared by value.

## Dates for NDJSON records
Scripts expect a record back as it went in, and a search by time is expected to find one with a year, month and day. At first a year alone was enough
for a made `eventDate`, as in CSV. An NDJSON record now needs all three, and `--no-made-dates` turns it off. `commit` never adds a field.

## A credit for earlier imports
A credit belongs to a commit, so a record gets one only by being written. A plain import must leave unchanged rows alone, since writing them would
conflict with edits that are still at sea. `--replace` already accepts that, so it now also writes the records that lack its credit.

## What the page opens on
With nothing kept and more than 100,000 records, it used to open on an empty map. It now bisects on dates with `measure`, which downloads no
records, for a day since which there are at most 20,000. That takes up to 16 requests.

## With the link cut
The browser tests kill the station in one voyage and freeze it in the other. It was also tried by hand, with the station in a network
namespace whose link was set down, and the boat syncing by itself. Saving took 0.2 s, the bar said *Offline* after 10 s and never *Syncing*, and
history, changes, members and pending edits each came within 0.2 s. A search beyond the kept area took 7.4 s to fail, as it waited first for its
measure and then for itself; offline it now stops at the first.
