// Package chunk names immutable byte strings by their hash, and keeps them on disk.
//
// docs/format.md has the format of packs and journals, and the order of writes that makes them safe. What follows is the
// rest: what can be made again from the packs, and what the store does when the disk fails it.
//
// # The index
//
// A chunk's row says where its record is. Rows are in lists, which never change. Of several rows for one chunk the newest
// counts, and pack 0 drops the chunk. A chunk is held only if its chain of rows ends in a whole frame, with no damage
// on the way. A list has:
//
//	64 bytes a row, in key order: key (16), base (16), pack (4), offset (4), twice the size plus 1 if damaged (4),
//	    when it was last put in µs (8), fingerprint (8), checksum continuing from id XOR the row's number (4)
//	2 bytes a row: its tag
//	4 bytes a bucket, and 4 more: the bucket's first row
//	4 bytes: checksum of the tags and buckets, continuing from id
//
// A Pebble database has the current metadata under m, and the checkpoint under z: a position in the packs, and each
// list's id, rows and bits plus 128. A list without the 128 is an older folder's, and its rows have no fingerprints.
//
// Changes gather in memory. A checkpoint syncs the pack, writes and syncs one list, and hands Pebble one sorted file with
// the metadata and the new checkpoint. [Open] replays the records after it. Pebble is opened read-only until a checkpoint is
// due, so most short commands write nothing to it. If the checkpoint doesn't fit its pack, or a list or Pebble shows an
// error at any time, the index is rebuilt and the operation that met the error is repeated.
//
// # Small files
//
//	receipt  one record of kind 4 with salt 0, written over the last: a pack number and an ordinal for each pack.
//	         Number 0 has the highest pack that has been made, and 2³² − 1 the lowest that has not been removed.
//	         A pack outside those comes of copying one folder over another. A second such record has each pack's
//	         number and flushed size.
//	damaged  the keys of the chunks that a scrub has found damaged, until they are replaced
//	audited  when a station last began to look up all its nodes. It goes as soon as anything is found lost
//	spared   a pack's number, a time, and the places that had failed by then. A boat's collections spare all up
//	         to those while they can't read a chunk
//	*.flag   an empty file, which stands in for a note that a full disk has refused
//	LOCK     is locked, and on Unix so is the folder, so that a second opening by any name gets [ErrLocked]
//
// A spare is a run's chunk and then its blocks, as raw records with salt 0, and head.copy is one such record of metadata.
// A file of any other name that starts with a record is another copy's. Its commits are taken in, and it moves to
// taken-in/, which nothing reads. See journal/files-of-another-copy.md.
//
// # Failed writes
//
// After a failed write the records stay in memory, and the next Sync tries again. Save first takes its batch back. If that
// can't be synced either, and the pack may have the batch, its error says so. The place is then noted in volatile storage,
// and the next opening makes a torn write of it, unless the pack has grown or an fsync has covered it. A journal
// overwrites an entry that failed with zeros.
//
// After a failed fsync the kernel may show bytes that it will never write. So the next Sync reads them back, checks them
// and writes them again, as does the first Sync after Open. If they are gone, every later write fails until the store is
// reopened.
//
// If a pack or journal is deleted while it is open, it is written back, and nothing is confirmed until that has worked.
// What another program has put in its place becomes a stray first. A pack that is cut short counts as lost from there.
// If the folder itself is deleted, moved or replaced, all writes fail.
//
// On a full disk, chunks are refused with [ErrDiskFull] while a reserve is still free. Metadata, journals, the index and
// Collect may use that. Reads of what is held go on, and writes work again when there is room.
//
// # Failed reads
//
// A chunk with more damage than one bit is counted in [Stats], and it and its deltas are missing until it can be read
// after all, or a Put replaces it. Scrub reads every chunk, and rewrites any pack in which a metadata record has lost a
// copy. When all copies are gone the store opens with what is left, and says so in LOST.
//
// A sector that keeps giving I/O errors counts as zeros, but its pack is not removed while a wanted chunk may lie there.
// A collection whose marking meets such an error fails, as it would drop all under that chunk. It goes on once the errors
// have lasted for a day, or if the disk is full, and a boat then spares what may lie under the chunk. If no sector of a
// pack can be read, or neither a journal nor its mirror can be read whole, the store doesn't open, as the disk may only
// be away for a moment.
//
// # Collection
//
// Collect makes a checkpoint, has its caller mark chunks, adds those put within the grace and all bases, and drops the
// rest from the index. A Put during the run saves its chunk and its bases. Packs of which a third or more is unused are
// then rewritten. That needs room for one pack's live chunks, plus a quarter. With less, the pack is emptied from its end
// and truncated, a piece at a time. A rebuild of the index brings back dropped chunks whose records remain, and renews
// the grace of everything. Both only delay collection.
//
// # Limits
//
// The two copies of a batch that Apply wrote are adjacent, so until the next checkpoint a lost sector takes both. That is
// reported. If a power cut takes the last mark and the newest receipt, and more than one bit of a record that they covered
// decays before the next Sync, that passes for a torn write, with a warning. The same holds for a journal's last entries.
package chunk
