# One bad sector in the journal stopped the peer, or renumbered its commits

Covers `damaged-journal-bricks-or-rewrites-commits`.

**How it showed.** Without the journal's first sector no command ran again. Without a later one, the commits after it silently got other roots.

**Cause.** An entry's two copies were adjacent, and the journal closed its gaps without a word.

**Fix.** Each entry is also written to a second file, the mirror, so a lost sector or file costs nothing. If both lack an entry, the gap is kept.
The commits before it keep their roots. Those after it are committed again under a new writer, and `status` and `sync` say so until `store/LOST` is deleted.
An entry that can't be decoded counts as a gap, and a sector that gives I/O errors as zeros.

**Test.** `TestALostSectorOfTheJournal` in `internal/atlas`.

**Cost.** A second write for each small commit, but no second fsync: the mirror may lag after a power cut, and is made whole at the next opening.
Emptying the journal takes two more fsyncs. Folder 2 has the new file.
