# A synonym of a protected species is published exact if it has `cf.`, is shortened, or stands in a remark

**Found by** a reading of other projects' public reports.

**How it showed.** `Raja cf. batis`, `R. batis` and a remark on a synonym were exact.

**Cause.** Mentions and short forms were matched only with the rule's own words.

**Fix.** They are matched with every protected name. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeTheTaxonIsProtected`.
