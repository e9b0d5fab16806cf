# A kept taxon switched off the check at other roots

**Found by** clients.

**How it showed.** A boat in port that kept one taxon gave a part of another at a tag, where other peers refuse the
search.

**Cause.** The first try, on what is aboard, ran as if at sea. So it passed when the classification could not be read.

**Fix.** That try now passes only if it could read all that it needs.

**Test.** `TestChecks_areMadeAtOtherRootsBesideAKeptTaxon`.
