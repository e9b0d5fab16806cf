# An import after a redone voyage was left out

**Found by** the testing of edits and merging.

**How it showed.** A boat undid two imports of one id with `revert --author`, and redid that. The first file then counted as unchanged,
though the record had the second's value.

**Cause.** The ledger keeps one word for each command, and that revert was one command with a target for each import.

**Fix.** Each import now gets [a revert of its own](../reverts-in-turn.md), and each of those a redo. The ledger is unchanged, so it still
misjudges the redo of such a revert by an earlier build: give `--replace` then.

**Test.** `TestHandIn_RedoneImportsCountAsTheyDid`.
