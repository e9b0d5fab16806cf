# A backup of hard links went on changing, and its trials reached the atlas

**Found by** the tests of operations.

**How it showed.** After `cp -al` of a stopped boat, the backup lost a tag that the boat deleted. A delete that was only tried on the backup settled with the boat's next sync.

**Cause.** Both folders appended to one pack and one mirror, and overwrote one receipt.

**Fix.** A store that opens on a linked pack begins a new one, and replaces a linked mirror or receipt before it writes there.

**Limit.** Links that are made while the peer runs are seen only at its next start. Such a copy is no backup anyway. While both folders share `LOCK`, only one can be open.

**Test.** `TestBackup_ofHardLinksStaysApart` in `chunk`.
