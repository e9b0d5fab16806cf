# `--taxon "Synechococcus sp. WH 8102"` found, and deleted, every other strain

**Found by** the tests of the leads.

**How it showed.** Every *Synechococcus* sp. was in the answer, with exit 0.

**Cause.** Any word before any four digits passed for an author.

**Fix.** [The rule](../reading-names.md) takes bare capitals for a code, and what follows `sp.` for a label, even if its number could be a year.

**Test.** `TestTaxon_is_never_widened` in `internal/model/index`.
