# An I/O error on the input passed for bad input

**How it showed.** The disk failed a read of the file given to `import` or `commit`. The command exited 2, and could call a sound file damaged, or no Parquet, or say that it lacked a column.

**Cause.** Whatever a parser returned counted as bad input. And an error while peeking at the first bytes was dropped, so the format was guessed without them.

**Fix.** An error that wraps an I/O error is never bad input. An import stops at the first one on any of its files, and reports that, whatever a parser has made of it. It exits 1.

**Test.** `TestAnIOErrorOnTheInputIsNoBadInput` in `internal/dwc`.

**Cost.** An import that got by a failed peek now fails, and must be repeated.

## Attempts to break it
With real processes, the opening and each of the first eight reads of a file were failed, once and for good: CSV, gzipped CSV, JSON, NDJSON, Parquet, an archive, and a commit's edits. All 95 exited 1.
