# A generalized record is published under another name than it has: real eelgrass becomes `Zostera`

**Found by** the trial of the fixes to publishing.

**How it showed.** `Zostera subg. Zostera marina` was published as `Zostera`, and a hybrid as one parent.

**Cause.** The test for free text knew only a binomial.

**Fix.** It keeps marks of rank and doubt, and words that look Latin. A place that looks so, right after a name, then passed,
[until a later fix](a-place-stays-in-a-generalized-name.md).

**Test.** `TestAGeneralizedRecordKeepsOnlyPlainValues`.
