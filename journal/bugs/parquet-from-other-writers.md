# Some types of Parquet were imported as noise

**How it was looked for.** About 80 files were written with DuckDB, Polars, Arrow for Rust and for Go, hyparquet, and two kinds of parquetjs. 45 of them hold one table of 30,000 rows, with nulls and nested lists,
in every codec, both versions of page, and the plain, dictionary, delta, RLE and split encodings. 41 gave exactly its rows, and four, in the old LZ4, were refused. Decimals of every width,
unsigned integers, timestamps of every unit, zones and INT96 were right too. pyarrow and Spark were not at hand, but for the library's sample files, which read as before.

| How it showed | Now |
|---|---|
| A 16-bit float, an interval, BSON or a variant became a string of its bytes | The float is a number. The others are refused, unless their column is left out |
| A point with a depth, or in Parquet's own geometry type, gave no position | It does |
| Text in Windows-1252 became base64 | It is read as in a CSV file |
| An infinite date became one in 2262 or 294247, and an infinite number vanished | Both are the text `Infinity` |
| The time 24:00 became 00:00 | It stays |
| A group with one repeated field, or one called `list`, lost that field's name | Only what the file marks as a list or map is unwrapped |
| Arrow for Rust writes seconds and 64-bit dates as plain integers, so `eventDate` was 1588334400 | That is refused. In other columns they stay the integers that the file says they are |

**Cause.** The library hides the types that it doesn't know, and the reader guessed lists from their shape.

**Test.** `TestParquetFromOtherWritersIsReadAsMeantOrRefused` in `internal/dwc`.

**Cost.** Such rows count as corrected once, when they are next imported. Made ids go by the earlier reading, so nothing is doubled; an `occurrenceID` that was itself in Windows-1252 is now another id.

## Attempts to break it
The sample files that `3d70ca8` imported, and that aren't refused now, got the same ids from both builds. With `--id-columns`, the time 24:00 changed its id, and no longer does (`TestAnIDThatWasMadeOfTheTime24StaysTheSame`).
