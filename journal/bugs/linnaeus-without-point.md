# Linnaeus without his point narrowed a taxon

**Found by** the testing of the clients, with GBIF's list of birds.

**How it showed.** `--taxon "Gadus morhua (L)"` found 1 of 4 records, and `Gadus morhua L` none, with exit 0.

**Cause.** A last capital with no point was always a strain's code, and one letter was never in doubt.

**Fix.** `(L)` after an epithet is an author. A bare `L` may as well be a label, so it is refused where the two readings differ, unless a record's authorship shows it. A small `l` means the label.
Other letters stay codes, as does any after `sp.` or `type`.

**Test.** `TestTaxon_withLinnaeusWithoutHisPoint`.
