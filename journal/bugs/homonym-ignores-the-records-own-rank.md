# A record that was identified only as a homonym lay in all its places

**Found by** the tests of the fixes to names.

**How it showed.** `Ctenophora`, with the phylum Ctenophora and the kingdom Animalia, was deleted with the diatoms. So was `Ctenophora larvae`.

**Cause.** Each field's name was settled by itself, and what looked like an epithet outweighed the kingdom.

**Fix.** All fields with one name settle it together, and an epithet only breaks a tie.

**Test.** `TestHomonym_means_one_taxon_in_each_record`.
