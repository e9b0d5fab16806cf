# What is left of the known bugs of files

These were looked at with [sheets](what-a-file-has-seen.md) and [tables](another-table-or-a-correction.md), and stay.

| Case | Why it stays |
|---|---|
| An import leaves out a row that another copy of the folder has changed, in an import that is still pending there | No peer in reach knows of that import, so the folder and the shore have the bytes that they would have without it. The row is then as any unchanged one beside a concurrent correction, which stays. [Noting the rows that are left out](bugs/restored-image-leaves-a-row-out.md) would have to go on for every import and for good, as a copy may call at any time |
| GeoParquet drops digits beyond 15 | A column has one type. To keep them, one `55.100000000000001`, as programs print, would make every latitude a text, which no GIS reads. NDJSON and CSV keep them. [Since done](bugs/geoparquet-drops-digits.md) |
| An import leaves out events with no occurrence | As records they would be in every count and map. The summary counts them, and names `--event-records` |
| The measurements in OBIS's Parquet stay nested | No real download was at hand, and a reader that follows only the description could misread one. [Since done](bugs/condition-misses-the-measurements-of-obis-parquet.md) |
| A line of statistics that looks like any other row is a record | A last row whose number is the median or the maximum of those above is common among counts of 1, so a note would be given for many sound tables. Not tried |
| An export fails on a record of over 48 MiB, and an import on one of over 16 MiB | Both fail by name, and change nothing. The limits bound a peer's memory. Not tried |
| In an archive, a moved record lacks its old event's measurement when it is imported again, and a split event its parent | Not tried again. [The earlier attempts](splits-are-found-by-reading.md#an-archive) stand |

## Files as people save them
Small tables, NDJSON and JSON were rewritten in 246 ways, such as with other delimiters, encodings, title rows and
spellings of numbers and dates. None was misread in silence. A coordinate in brackets or with a minus after it stays
text, and is reported as a flaw.
