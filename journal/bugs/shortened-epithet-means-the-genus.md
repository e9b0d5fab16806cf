# `--taxon "Phoca v. vitulina"` found, and deleted, the whole genus

**Found by** the tests of the leads.

**How it showed.** *Phoca largha* was in the answer, with exit 0.

**Cause.** Any letter and a point passed for an initial, whatever followed.

**Fix.** [The rule](../reading-names.md) keeps a word if an epithet follows it. A shortened species also matches the full one, if the subspecies is the same.

**Test.** `TestTaxon_is_never_widened` in `internal/model/index`.
