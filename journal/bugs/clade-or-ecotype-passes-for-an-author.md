# `delete --taxon "Orcinus orca Type B"` deleted Type A too

**Found by** the tests of the clients.

**How it showed.** So did clades, hybrids and `sp. nov.`, with exit 0.

**Cause.** Any capital or point after a species started an authorship.

**Fix.** [The rule](../reading-names.md) keeps such words. What follows `type`, `clade` and their like is a label, as after `sp.`.

**Test.** `TestTaxon_is_never_widened` in `internal/model/index`.
