# `log` and `history` lost their stale mark if a read of the disk failed first

**Found by** the recorder of clients' requests.

**How it showed.** On a restored only station, after six I/O errors in a row, `log --json` exited 0 without `stale`.

**Cause.** The mark comes from a call of `Status` before the read, whose error was dropped. The HTTP API did the same.

**Fix.** Without a status, the answer is marked as one whose root may be old.

**Tests.** `TestCheckStale_withoutAStatus` in `cmd/tidewater`, and `TestStale_withoutAStatus` in `api`.
