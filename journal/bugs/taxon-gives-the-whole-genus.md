# `--taxon` gives the whole genus for a subgenus, or an epithet with a capital

**Found by** the known list.

**How it showed.** `Acartia (Acartiura)` found another subgenus, and `Gadus Morhua, 1758` the Pacific cod.

**Cause.** The reader of names drops a subgenus, and takes a word with a capital before a year for an author.

**Fix.** A subgenus with no species is refused, as most records don't state theirs. A genus and an author is refused if a
record of the search has that word as its epithet.

**Cost, and what is left.** A genus with an author who is not well known takes one more count. A subspecies with a capital
and a year is still read as its species.

**Test.** `TestATaxonIsNeverWidenedToItsGenus`.
