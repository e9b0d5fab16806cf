# After its writer of imports has forked, a boat takes a changed row as unchanged

**Open.** Found by the oracle of edits, seed 4021, which also fails at 8c1e1ecc. The product is wrong.

**How it shows.** A boat imports a row, its machine is imaged with its memory, and it imports that row twice more. It is resumed from the image, replaces the row at sea, and syncs.
An import of the first row then counts as unchanged, though the record shows the other. The record has a listed conflict, so no value is lost. A folder that is restored
without the machine's memory starts a new writer, and passes.

**Cause.** Not traced. The two branches share a writer, so the ledger probably takes the one with the higher number to have seen the other. No fix was tried.

**Test.** `TestKnownBugAForkedWritersLedgerSkipsAChangedRow`
