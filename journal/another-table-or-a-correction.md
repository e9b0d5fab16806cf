# Another table, or a correction

## The problem
Two files can have the same bytes, and be [a correction for one user and a new table for another](tables-that-share-ids.md#what-remains).
The import chose the correction where ids matched, and the new table where made ids didn't. One guess lost a table, and
the other counted rows twice. A list in the summary helped no script.

## A column that differs throughout
A file is refused if it replaces one column's value in three rows or more, and in over half of those that it shares
with an earlier import. UUIDs and hashes are exempt, and so are URNs and URLs of a data set that names itself.

| Option | Verdict |
|---|---|
| Conflicts | Two days' counts are no two readings of one count, and thousands would need resolving |
| Only in four fifths of the rows | Counts of two days often agree, in their zeros |
| Exempt a file with the same `--dataset` | A logger is run with the same options each day |
| **Refuse, and name `--corrects` and `--id-prefix`** | Chosen. It replaces the search for a pattern in the new values, which is deleted |

A next day's table that differs in half its rows or fewer, or has only two, passed for a few mended cells.
[That line has since been moved](bugs/a-table-that-differs-in-few-rows-replaces-the-last.md).

## Is there one simpler rule?
| Rule | Verdict |
|---|---|
| Keep both readings as a conflict wherever a row changes | Promise 33 has a corrected file replace its rows, and most changed rows are corrections |
| Conflicts only where the file is now refused | The same thresholds, and two days' counts are still no two readings of one |
| One changed cell always replaces | `5 0 0` and then `7 0 0` is a form that was filled in twice |
| Go by the file's time, or its folder | A logger and a person both save over the last file |

So each threshold only says which of two users with the same bytes pays: [that is a proved limit](proved-limits.md#tables). One was wrong. A count
that stayed blank weighed against a correction, so the only count of a table could not be mended. It now says nothing either way, and a count that
moves to another row is doubted.

## A mended row with a made id
A row that is gone and one that is new are a pair if they differ in one of species, place, date and event
(`internal/db/importer/mended.go`). For a date, all other cells must agree, as each day has the same species at the
same sites. A file that shares no row with the last is refused only if most of its rows pair in all other cells.

| Option | Verdict |
|---|---|
| Give the new row the old id | Every later import would have to find the pair again |
| Refuse whenever one row goes and another comes | A log of the last seven days could never be imported |
| **Refuse a pair; `--corrects` deletes the old record** | Chosen |

**A wrong guess:** that `--corrects` or `--replace` may delete the old record of every pair. One mended name then deleted
the rest of its haul, and a next day's log those of yesterday's rows that had the same count. Now only `--corrects`
deletes, and only where the pair is one to one. A partner that agrees in all other cells comes before one that doesn't.
If the date differs, or the file shares no row with the last, all its new rows must be in such pairs. Any other record
stays, and is named as `gone`. The pairs are held in memory. A pair that may be the next day's
[is refused even so](bugs/corrects-deletes-yesterdays-log.md).

A log of the last days drops one sighting and may gain its like. So two rows that differ in their date are no pair if the
new one comes after all that are kept, and the gone one is no later than the first of those, or out of reach. A last
row whose mended date was that early counts twice, and such a log with its newest row first may still be refused.

**Another wrong guess:** that two rows' sketches can be compared as they are. A value that ends its id has the hash 0, and one
count in sixteen is the last digit of a hashed id by chance.

Two of the four with all else alike, or the date with other cells, make a loose pair, if the new row stands before some kept one. That refuses the
file, and never deletes. A last row that is mended so has the bytes of a log's next one, and is a new record, with the old one named as `gone`.
**Rejected:** to doubt any gone row beside a new one in the middle of the file. A row stays gone for ever, so each later insertion would be refused. A daily log
of fixed sites with no ids and no counts is refused, until each day's file has its own name. The thresholds are
judgements, and were not fitted to data.
