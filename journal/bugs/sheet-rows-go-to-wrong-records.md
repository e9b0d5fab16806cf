# A large sheet's rows went to the wrong records

**Found by** the tests of `d98252e2`, in the part "edits".

**How it showed.** 20,000 records were exported, a bulky field was removed from them, and the corrected sheet was imported with `--update`. The first 3,616 records got the values of the last 3,616 rows, with exit 0. A sheet of one batch undid later edits instead.

**Cause.** `atlas.InPieces` tries a batch again in pieces if its states are over 32 MiB. `UpdateRows` read the export's root last, after it had taken the batch's rows from a cursor that all batches shared, and emitted their patches. The second try paired the same keys with the next rows.

**Fix.** Each try opens the rows at its own first key, and checks each row's key against its record's. Nothing that follows the first patch can have the batch tried again.

The other callers were read for the same mistake, and none has it:

| Caller | Why a second try is safe |
|---|---|
| `Diff`, `heldDiff`, `HeldConflicts`, `scanOf`, `Confirm` | They read every side first, and pass on nothing if a read fails |
| The importer's `plan.check` | Both lookups come before the first decision. They change only the rows' own notes, which a second try writes anew |
| The importer's `contest` | It seeks its rows by key, and keeps suspects only after the read. `judge` reads no batch of states |
| Revert's `eachBatch` | It seeks its edits by key, and records verdicts only after all three roots are read |

**Test.** `TestUpdateRows_shrunk_records` in `internal/db/bulk`.
