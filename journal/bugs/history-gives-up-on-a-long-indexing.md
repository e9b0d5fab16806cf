# A boat gave up on a station that was indexing

**Found by** [the work on the index of ids](../history-by-index.md#what-is-left).

**How it showed.** After a station's start, a boat's `history` in a very large atlas would exit 3 after two minutes.

**Cause.** A station's word that it is working was believed only so long, as it may be hostile.

**Fix.** The boat then asks another station, or the only one again, up to 30 times. One hostile station still gets no
two turns in a row.

The index has since come to [outlast a start](../history-by-index.md#the-index-outlasts-a-start).

**Test.** `TestABoatsHistoryOutlastsALongIndexing`.
