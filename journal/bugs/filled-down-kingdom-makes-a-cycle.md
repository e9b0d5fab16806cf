# A kingdom that is filled down to the root makes a cycle

**Found by** the test of the fixes.

**How it showed.** `taxa import` refused Biota > Animalia > Gadus, if each row had the kingdom Animalia.

**Cause.** A row with no parent was put under the taxon in its columns of ranks, even its own descendant.

**Fix.** If a cycle has just one such link, that is dropped, as the table's own links are the surer. With more, the columns contradict each other, and it is refused.

**Test.** `TestRead_rows_without_parents`.
