# A small Parquet file killed the peer

Covers `parquet-kills-the-peer`, `parquet-run-length-exhausts-memory`.

**How it showed.** A damaged LZ4 page, or a run of 2^31 dictionary indexes in a file of 477 bytes, ended the serving peer for lack of memory.

**Cause.** Only the sizes in pages' headers were checked, and the library goes by the pages' contents.

**Fix.** Each page is first unpacked into a buffer of the size that it claims, whatever its codec. Its runs of levels, indexes and booleans and its lists of
differences must have no more values than it claims. The pages that are open at once, the values in one row, the nesting of the schema and the footer's lists
are bounded too, and fewer rows are read at once if they are large.

**Test.** `TestAPageCannotHoldMoreThanItClaims` and `TestAnLZ4PageThatCannotBeUnpackedIsRefused` in `internal/dwc`. `TestEveryCodecAndVersionOfPageIsRead` shows
that sound files pass.

**Cost.** Every page is unpacked twice. A file whose row groups need over 384 MiB at once is refused.

Damaging the library's own sample files at random then found four ways past the check: an unknown field of a header, which it did not pass over
(`TestAnUnknownFieldOfAHeaderIsPassedOver`), lengths whose sum overflows, an offset of the data that
lies within a page, and a codec that differs between row groups (`TestLengthsThatOverflowAreRefused`, `TestAFooterCannotLeadPastTheCheckOfPages`).
Damage to values in a page without a checksum can't be seen.

## Attempts to break it
Files from DuckDB and the Rust Arrow library, with both versions of page, and the Go library's own samples give what they gave at `d609c87`. But a DuckDB file of 420 mostly empty
columns, which takes 160 MB to read, was refused as needing over 384 MiB: each empty cell was counted as 8 bytes. Now a null counts only its levels, and a value of a dictionary
its index. Runs of values are bounded by the cells that aren't null. Test: `TestEmptyCellsOfAPageTakeLittleRoom`. Files from pyarrow were not tried.
