# Revert undid a later write of the same value

**How it showed.** A boat imported three versions of a row, of which the last two had the same name, and reverted the second. The name went back to the first, and was not listed, although the third import had written it since.
So it was for the same patch twice, and a revert of the first.

**Cause.** A revert passed over any later value of its own member's that equals the one to undo, so that commits can be undone one after another, newest first.

**Fix.** Such a value now counts as written since, unless its commit brought it back, says that it is a revert, or may have been undone itself (`atlas/rewritten.go`).

**Test.** `TestARevertLeavesAValueThatALaterCommandWroteAgain`.

**Cost.** For such fields, a revert reads their records once more, as that later commit found them. If it can't, it leaves them alone and lists them. A patch that was made twice must be undone by hand: the second changed nothing, and the first has been written since.
A value that a member changes and then writes back by hand is the same commit as a revert with a message, and passes for one.

## An import that agreed with another's edit
A boat's import was in conflict with another's patch, and its next import had the patch's value. Reverting that left the field, as "written since", though nothing had been.
The patch's value is still there, and to bring back the import before would replace it. No commit can bring the conflict back. So the field stays, and the words now say why (`agreed.txtar` in `cmd/tidewater`).

## Attempts to break it
In 500 throw-away seasons of imports that were undone newest first, and redone, as many records were left alone as before the fix.
