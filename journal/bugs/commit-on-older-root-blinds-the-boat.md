# A commit on an older root stopped all reads at sea, and then all syncs

**Reproductions:** `commit-on-older-root-blinds-the-boat`, `commit-on-older-root-stops-offline-reads`.

**How it showed.** After a commit with `--root`, every query, `pending`, `gc` and `release` exited 3 at sea. Once the shore had collected the boat's base, so did `sync`.

**Cause.** An edit whose parent lacks the head's base is laid over the record's state in that base, and nothing fetched that. Nor did anything fetch what the
parent's own pending commits need. The refresh of kept areas then failed for want of the same records, though it needs them only to save bytes.

**Fix.** `holdPriors` fetches both before the commit is saved, and the kept areas too if the head gains a base. If they are out of reach the commit
is refused with exit 3. For folders that are stuck, a refresh does without recipes, and `gc` and `release` pass over the records that they lack.
Their queries work again after the next sync; at sea the answer can't be known.

**Tests.** `TestACommitOnAnOlderRootLeavesTheKeptAreaReadable`, `TestACommitOnAnotherBoatsRootLeavesTheKeptAreaReadable` and
`TestABoatThatCannotReadItsHeadComesBack` in `internal/atlas`.

**Cost.** At sea, a commit on a root from before the last sync is refused unless its records are aboard, even a put of a new record.

## Attempts to break it
A boat was blinded in this way by `d609c87`, with an import, a put and a patch pending, and then upgraded. Its queries still exited 3 at sea. In port it synced all its commits, after a collection ashore.
