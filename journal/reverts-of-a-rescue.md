# Reverts of a rescue, and a rescued revert

## Naming the reverts
**The problem.** A file whose commits had been rescued and reverted counted them as skipped, if it had a new commit too, or
if the revert's values had been written over. [The search](bugs/undone-rescue-is-skipped.md) went by dots in the records, which later edits replace.

| Option | Outcome |
|---|---|
| Search the records for every file | Still blind once they are edited |
| Redo the commits | Tried before, and caused four bugs |
| Each record's history | One lookup for each of up to 200,000 records |
| **The headers of the commands since the file's bases** | Chosen. A revert names its target, and has a run to itself |

A revert counts if nobody has reverted it, if a chain of reverts and rescues leads from it to a commit of the file in an odd
number of reverts, and if no redo of that commit has seen it. We first meant to replay the reverts in order, but parts that have
settled can't be ordered without the logs of all their bases, and clocks don't do.

**Cost.** Only a file of which the head has some commits pays: one run's chunk for each import, revert and large commit since
its oldest base, 64 at a time. That grows with the fleet's work since then, and was not timed. If some are out of reach, the
file is taken, and the result says that it can't tell.

**Tests.** `TestRescue_NamesTheRevertsThatKeepItsCommitsUndone` replaces the known bug's test, with both its cases. That one
demanded a refusal or the boat's records. This one demands the exact reverts, and that undoing them gives the boat's records. `TestRescue_AfterItsRevert` is unchanged.

## Credits
**The problem.** A restored value names the commit that has its credit. The merge rule drops that in a copy, as the commit may
never arrive, and credits the copy, whose message names all the data sets of the revert. So a cod had the sole survey's licence.

| Option | Outcome |
|---|---|
| Keep the name in the merge rule | Needs a new kind of commit, and mends no copy that exists |
| One copy for each credit | Several copies of one origin in one command, which nothing else expects |
| **Go by the value's origin when reading** | Chosen. A state has it already. Its credit is that of the origin's copy if one was made with the revert's or is named by it, and else the origin's own if the root has that. No root changes |

If neither is so, as when the import was lost, the copy's message stands in as before. That errs towards naming too many.
So it does for an import that an earlier rescue copied, if the revert names another commit for the same credit.

**Test.** `TestRescue_OfARevertKeepsEachValuesCredit`.
