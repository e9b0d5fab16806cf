# With one custodian up, a dry run downloads the atlas

**Found by** the test of the fixes.

**How it showed.** With one of two stations stopped, `query --dry-run --taxon Gadus` fetched 14.8 MB, and then said that the search "downloads nothing".

**Cause.** Since [a lone station's word isn't taken](count-rests-on-one-station.md), whoever asks where the matches are reads the unanswered segments. A dry run asked in the same way.

**Fix.** It counts those segments whole, by their custodian's weights, and remembers no finding. That is what the search would then fetch.

**Test.** `TestADryRunFetchesNoRecordsFromALoneCustodian`.
