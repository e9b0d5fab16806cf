# Notes that could not be read passed for absent ones

**Found by** a reading of the code. It takes a note that passes its checksums and can't be decoded, or an index that can't be rebuilt.

**Cause.** About 55 reads of metadata drop their error. Most are of caches, hints and progress marks, where "absent" only costs work. These were not:

| Note | Was taken for | Is now |
|---|---|---|
| The witnesses' past | No restore, and no other station | A loss that must be accepted, unless another witness has a later past. With no roster, other stations are expected |
| The store's place | The present one | A restore |
| The heads that a station got back | None, so the head was level | Not level, until the heads are merged |
| The retention that a peer last served with | The default, so `gc` at rest dropped roots | No root expires, with a warning |
| That a shared tag is unchecked | Checked | Unchecked |
| The list of used tokens, on a boat | Empty | The swap fails |

The notes of listed conflicts (`shown.go`), of late tags and of custody were not gone through.

**Tests.** `TestUnreadableNote_ofARestoreKeepsSyncsFromBeingFresh` and `TestUnreadableNote_ofTheRetentionExpiresNoRoot` in `test/e2e/restore`. The other three rows have none.
