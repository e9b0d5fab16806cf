# After a long voyage, a boat can't read its own commit's root

**Found by** a test of the fixes to roots.

**How it showed.** After a voyage longer than `--retention`, `query --root` of the boat's new commit says that it was collected. Other peers read it.

**Cause.** A root is read from its commits only if it is known to have come too late. Other peers hear that when they ask what the root is. Its maker never asked, nor did a boat that had it from a swap.

**Fix.** A read that finds a root's base collected asks the stations, notes their answer, and is run again (`reread.go`). A query that has given records goes on after the last.
To ask before each read would cost every read of a commit's root a round trip, and a wait at sea.

**Cost.** One more question before a known commit's root is called collected. The first read of a late root may wait out its timeout before it goes on.
If it is a `diff` or `conflicts` that has written over 256 KiB, it exits 3 and says to ask again, which works.
[The limit on such reads](commit-on-collected-root-unreadable.md) is the same as on other peers.

**Tests.** `TestCommitOnACollectedRoot_IsReadByItsBoat`, `TestCommitOnACollectedRoot_IsReadByItsBoatAfterGC`.
