# A tagged root was made again over another that had been

**Found by** the tests of the operator's tools.

**How it showed.** After a restore, a station was asked for one remade root. The next that the boat tagged could be read by nobody else, and was not called late.

**Cause.** The station had merged the first to answer, and so said that it had it. The boat took it for a base, but no alias may stand on a merge.

**Fix.** The boat asks which roots the station retains as the shore's own. A tagged merge whose base no station knows now counts as lost, and is made again. That mends the tags that were left so, and those that a second restore undermines.

**Test.** `TestRestore_noRootIsRemadeOverAnotherThatWas`.
