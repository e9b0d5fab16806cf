# An update ended a conflict that it had not shown

**Found by** the tests of the page.

**How it showed.** A field was in conflict between 191 and 192. The preview showed one, and the update replaced both.

**Cause.** A patch replaces all that its parent holds, and a correction reads only what is shown.

**Fix.** By [the rule](../only-a-choice.md), for `update`, `import --update` and `delete FILTERS`. Previews list their records' conflicts, and results count those that are left.

**Test.** `TestUpdateReplacesOnlyTheValueThatIsShown`, `TestUpdateWritesNothingWhereNothingChanges`, `TestDeleteByFilterMakesNoChoice`, `web/test/unshown.test.js`.
