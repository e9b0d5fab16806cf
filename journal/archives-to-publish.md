# Archives to publish, and Data Packages

## The problem
An import flattens an archive: each record gets its events' fields, and lists for its extensions. The export left it
so. DNA and multimedia were JSON in a private column, a cruise's measurements were repeated for every record, and an
event with no occurrence came out as an occurrence.

## Extensions
An import keeps only the last part of a term's address.

| Option | |
|---|---|
| Keep the addresses in each record | Exact, but it changes every such row, and does nothing for records that are stored already |
| Keep them in the commit's message | It has 4 kB, and the DNA extension alone has over 120 terms |
| **A table of the registered extensions** | Chosen. It needs nothing stored. An extension that it lacks stays a column |

The table was checked against the definitions in GBIF's `rs.gbif.org` repository. Audiovisual Core has six names in two
namespaces, one for text and one for addresses, so the column's values decide. MIxS terms get their current addresses.

## Events
The export finds events again from what their records agree on. The occurrences keep all their fields too, so a
program that reads only `occurrence.txt` still has every place and date.

The hard case is a measurement that names its event. It may be the event's, or one fish's from a table that has both
ids. It goes to the event only if all the records under that have it, and either the event is an ancestor, or a record
has other rows that name no event, or the event has several records and no event's records disagree anywhere. In doubt
it stays with its record. That seemed to lose nothing, but it [gave rows wrong owners](whole-places-and-owners.md#owners).

The North Sea Benthos Survey has 1,429 events, 16,846 occurrences and 22,123 measurements. Imported with
`--event-records`, it leaves with the same three counts.

## Which core
At first any records that all had an `eventID` got a core of events. So did a flat table, which broke programs that read the
core as occurrences, and gave them nothing. A record looks the same whether its event came from its own row or from another table.

| Option | |
|---|---|
| Take a `parentEventID` for a sign of events | Flat downloads have that column too |
| Go only by what a table of events leaves in records | Right where there is a trace, but hauls of one cruise with no measurements leave none |
| A field in each record | It changes every row, and shows in every answer |
| **A line `Core: events` in the import's message, and the traces for older imports** | Chosen. An export reads those messages anyway, for the credits |

The traces are a record that is an event, `higherEventIDs`, and a list with a row about another event than the record's or its other rows'.
The benthos survey as `5e6d719c` imported it has the last. An import that writes nothing marks nothing, and a record that is put anew loses its mark with its credit.

## Outlines

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

That table left any other extension as JSON. Worse, a parent event had no records of its own to be found from, so it left
with only its id. What its children override, such as a cruise's dates or type, was stored nowhere.

| Where to keep it | |
|---|---|
| A field in each record | Two members who import one file with two versions would conflict in every record, as a field that only one import has is in conflict with `null`. The merge rule is frozen |
| A hidden field | The same conflict, and nobody could see or resolve it |
| Entries beside the taxa | They could be edited, but counts, reverts, rescues and kept areas would each need a new case |
| Messages of empty commits before the import | 4 kB each, and all in the log |
| A part of the import's header | Built first. But `log`, `history` and a sync's credits all fetch headers, so one large archive would cost each up to 512 KiB |
| **A block without edits, which the header names** | Chosen. Uploads, copies and collection treat it as any block. No record, id or fingerprint changes, so the same file again changes nothing. It is found, and passed on by a revert, as a credit is |

A file of `pending --edits` doesn't carry it, and it can't be edited. So the export trusts it only
as far as the records bear it out. With each event goes its basis: the values that its records had inherited, and the first one's position.

The North Sea Benthos Survey was imported with `--event-records` and exported, and a script compared the cells under their full addresses.

| Table | Cells | Lost or gained before | With an outline |
|---|---|---|---|
| Events | 6,353 | 2,997 lost, 10,175 gained | None |
| Measurements | 124,246 | All under another row type, and 5,267 gained | None |
| Occurrences | 84,230 | None lost. They gain what they inherit | The same, less `higherEventIDs` |

**Wrong guesses.** I took only parents to lose fields. But a haul loses its day too, once its occurrences have their own times.
And I first noted that a file repeats its parents' values field by field. A haul that only shared its station's longitude then gave
every other haul the station's position, so places, dates and depths count as wholes.

**What is still not exact.** Whether events repeat a field is noted once for the file, and not for each row. Where a table's rows about
one fish name their event too, the guess above still says whose a row is. Two tables with one field and the same columns leave as one.
The core's own ids are not kept, and neither is the order of rows and columns.

## Outlines
That table left any other extension as JSON. Worse, a parent event had no records of its own to be found from, so it left
with only its id. What its children override, such as a cruise's dates or type, was stored nowhere.

| Where to keep it | |
|---|---|
| A field in each record | Two members who import one file with two versions would conflict in every record, as a field that only one import has is in conflict with `null`. The merge rule is frozen |
| A hidden field | The same conflict, and nobody could see or resolve it |
| Entries beside the taxa | They could be edited, but counts, reverts, rescues and kept areas would each need a new case |
| Messages of empty commits before the import | 4 kB each, and all in the log |
| A part of the import's header | Built first. But `log`, `history` and a sync's credits all fetch headers, so one large archive would cost each up to 512 KiB |
| **A block without edits, which the header names** | Chosen. Uploads, copies and collection treat it as any block. No record, id or fingerprint changes, so the same file again changes nothing. It is found, and passed on by a revert, as a credit is |

A file of `pending --edits` doesn't carry it, and it can't be edited. So the export trusts it only as far as the records bear it out.
With each parent goes its basis: the values that its records had inherited, and where they had their own, the first one's.
So a locality that is withheld in the records is withheld in their cruise too.

A first version also kept what a haul's own records override, and gave plain measurements their own row type back. Both were dropped: an event
that contradicts its occurrences looks edited to `import --update`, and programs rely on one table of measurements.

**What is still not exact.** Whether events repeat a field is noted once for the file, and not for each row. Two tables with one field and the same
columns leave as one. The core's own ids are not kept, and neither is the order of rows and columns.

## Data Packages
The standard's drafts differ: 0.1 joins by `eventID`, and the later one by `event_pk` and `event_fk`. Rows are rewritten
to have ids, and then go through an archive's join.

The first version followed the guide, and was then tried on five examples of GBIF's `dwc-dp-examples`. One imported.

| Example | What happened | Change |
|---|---|---|
| Bees, iNaturalist, NEON | Refused, as they declare a `commentChar` | It is honoured |
| iNaturalist | All 916 records lost their events: the headings are `event_id`, the schema's `eventID` | Headings are matched to the schema. Its 916 identifications are still left out, and counted |
| NEON | Refused for a sequence that its table lacks | An id may name something outside the package. A key may not |
| eDNA | It has no table of occurrences | Still refused, in clear words |

Of 71 respellings of a table of events, three left every event out with only a note, such as a title above the
headings. A table without its key is refused.
