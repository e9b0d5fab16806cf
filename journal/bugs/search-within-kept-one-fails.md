# Searches within kept matches exited 3 at sea

**Found by** [a tester of asking the shore](asking-the-shore-tried-afresh.md#searches-inside-a-kept-one).

**How it showed.** With `--event cruise3` kept, a haul that was recorded at sea could not be searched for. Nor could
`n>=1000` with `n>=50` kept.

**Cause.** Neither lies within the kept one. A record ashore may have that haul and no cruise, and 1000 is also a year,
which a date meets. An answer from the matches could be short.

**Fix.** The boat holds what makes them whole. For a bound, that is the records with a date in that field. For an event,
it is the series of its hauls: all ids that begin as they do, and differ from them only in digits. Both come under the
old limit of twice the entries and 10,000 more. A count is asked first, as the leaves of every `haul1` in the atlas
would be a long list. That is up to two more questions for each such keep at a sync. A condition on `eventID` or
`datasetName` is now also seen to lie within an event or a data set.

**Test.** `TestAHaulThatIsNewToAKeptCruiseIsFoundAtSea`, `TestSearchesWithinKeptMatchesHaveTheRecordsBesideThem`.

## Still open
A new event outside those series, such as a UUID or a cruise's first haul, and a genus with no settled record aboard,
still exit 3. To know that no record ashore has a name that is yet to be chosen, a boat needs a digest of every name in
the atlas. At two bytes a name, that is 20 MB for ten million events, and it changes with every root.
