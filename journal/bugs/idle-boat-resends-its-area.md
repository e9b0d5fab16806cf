# An idle boat sent its detailed area again and again

**Found by** the tester of the guards.

**How it showed.** With a polygon of 60,000 corners kept, an idle boat sent 140 to 210 MB an hour.

**Cause.** The request for news passed its limit of 1 MiB, and the boat took the refusal for news.

**Fix.** A polygon of over 4 KiB stands in [what a kept query needs](../kept-needs.md) by the rectangles that select its
keys, so neither the news nor a refresh sends it. A request that is still too long asks about any change at all. A
higher limit would have sent the polygon after every sync.

**Test.** `TestNewsOfADetailedArea`, `TestNewsOfMoreSpeciesThanARequestHolds`, `TestAnOutlineSelectsWhatItsPolygonsDo`.
