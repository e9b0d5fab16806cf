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
it stays with its record, which loses nothing.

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
