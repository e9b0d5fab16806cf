# A station whose pack was deleted passed every check, and confirmed writes into it

**Found by** the tests of operations.

**How it showed.** The only pack of a serving station was removed. `repair`, `verify --all-copies` and the other station's `retire` all succeeded, and a later commit settled. After a clean restart the atlas had 0 of its 2,001 records.

**Cause.** Reads, writes and the scrub went through open descriptors. Only `Open` compared the folder with the receipt.

**Fix.** Each fsync of a pack or a journal is followed by a look at its name, and `Store.CheckFiles` looks at all packs. One that is still open is written back, and another is reported as lost: see [one writer](../one-writer.md#a-deleted-pack). Every [proof of safety](../proofs-of-safety.md) begins with that look.

**Tests.** `TestDeletedPack_isWrittenBackWhileOpen`, `TestDeletedPack_thatIsNotOpenIsLost` and `TestDeletedJournal_isWrittenBack` in `chunk`, and `TestProofs_NeedPacksThatAreInTheFolder`.
