# Leaves are plain rows; compression is for disks and links

A leaf's canonical bytes are hashed, so they can never change, and every rewrite must produce them. The starting design had
columns: 25-30 bytes a record when neighbours are alike and 110 when not, at about 500,000 records/s (prototype figures).
That is 130 µs for a leaf of 64. A scattered call rewrites some 550,000 leaves at 20 million records, to change one entry in most.

| Canonical form | To rewrite a leaf for one entry | Who else pays |
|---|---|---|
| Columns | Decode and encode every field of every row | Nobody: one form serves disk and wire. But its compression is frozen into the hash |
| Rows, each coded against the one before | Two rows, after a scan of those before them | The tree must know what a field is |
| Hashes of entries, with the records beside | Hash 32 bytes an entry | 32 incompressible bytes for each entry of each index |
| **Rows: a front-coded key and an opaque value** | A splice and one SHA-256 | Disk and wire each need a codec |

Only the last was built; the others were ruled out by this arithmetic and not by measurement. It costs:

| What | Measured | Where |
|---|---|---|
| Rewriting a leaf of 32 | 14.6 µs, of which copying and hashing are 9.7 | `go test -bench . ./internal/prolly` |
| A new row, as a delta on disk | 381 bytes | [station-cpu.md](station-cpu.md) |
| A record in a stored leaf, with zstd | 126 bytes | [downlink-codec.md](downlink-codec.md) |
| A record on a boat's link, in columns | 53 bytes, for 3.7 µs | the same |

Keeping the hashed form dumb paid twice within a day: the wire's codec and the deltas were both replaced without touching a root.

The price is disk. Stored leaves are more than twice the size that our own column codec reaches, and in a burst the stations'
disks are nearly as busy as their processors. We also guessed wrong about where the time would go: the splice is a tenth of
what a rewrite costs in all, and finding, decompressing and compressing the leaf are most of the rest.
