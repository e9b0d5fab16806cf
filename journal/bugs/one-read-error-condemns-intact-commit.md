# One read error made an intact chunk unreadable for good

Covers `one-read-error-condemns-intact-commit`.

**How it showed.** After one EIO on a pending commit, queries and `sync` exited 3, across restarts and after `repair`.

**Cause.** The error marked the chunk as damaged in the index, and nothing read a marked chunk again. A rewrite of its pack would have dropped it.

**Fix.** A read is tried three times. Whatever meets a mark reads the chunk again, and clears the mark if its hash is right, so stuck folders come back by themselves.
Bytes that were read and were wrong are tried again only once in each process and scrub. A rewrite takes marked records along.

**Test.** `TestAReadErrorCondemnsNoChunk` in `internal/chunk`.

**Cost.** A sector that really is bad is read three times at each use of its chunk, until that is fetched again.
