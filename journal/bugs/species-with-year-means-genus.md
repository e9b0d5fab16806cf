# `--taxon "gadus morhua 1758"` found the whole genus

**Found by** the reading of the journal (K33).

**How it showed.** *Gadus ogac* was in the answer, with exit 0. `Gadus morhua, 1758` did the same.

**Cause.** The word before a year passed for an author.

**Fix.** [The rule](../reading-names.md) keeps a small word after a capitalised genus. In a name that is all in one case, the records decide, or the search is refused.

**Test.** `TestTaxon_is_never_widened` in `internal/model/index`. `TestAuthorshipIsLeftOutInAnyCase` had pinned the guess for `solea quensel 1806`. That name is now in `TestTheRecordsShowWhetherAWordIsAnAuthor`.
