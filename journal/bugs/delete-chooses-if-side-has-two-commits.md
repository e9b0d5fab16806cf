# A delete chose in a conflict whose side had two commits

**Found by** the tests of [the rule for conflicts](../only-a-choice.md), before it was released.

**How it showed.** Each boat patched the name and then the genus. `delete --taxon` of the shown side deleted the record.

**Cause.** A side was one commit's values.

**Fix.** Those of one writer are tried together too, and so are all.

**Test.** `TestDeleteByFilterTriesASideOfSeveralCommits`.
