# A rule that gives an LSID protects nothing under that taxon, nor its synonyms

**Found by** the trial of the fixes to publishing.

**How it showed.** Under a family's LSID its species were exact.

**Cause.** The name beside the id was learnt after the classification had been walked.

**Fix.** It is walked again from each such name.

**Test.** `TestARulesIDProtectsWhatLiesUnderItsName`.
