# A rebuild of the index during a collection lost a chunk that had been saved

**How it showed.** A collection was rewriting a pack, and had passed a chunk that it had dropped. The index was then found damaged, and rebuilt. That chunk was put again and synced, and was gone when the collection ended.

**Cause.** A rebuild brings back the dropped chunks that are still in the packs, so the put wrote nothing. The pack was then removed.

**Fix.** A pack stays if the index was rebuilt while it was being emptied. The next collection takes it.

**Test.** `TestAChunkThatIsPutAfterARebuildOutlivesTheRewriteOfItsPack` in `internal/chunk`.

**Cost.** That pack's room, until the next collection.
