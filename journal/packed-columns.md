# Packed columns: a stored leaf that unpacks twice as fast

Once hashing was cheap, unpacking was the largest step in [rewriting leaves](rewriting-leaves.md): 2.1 s of 9.6.
[Packed rows](rowpack.md) have a step for each changed cell, and the processor must guess each. LZ4 is five times faster, but takes a quarter more disk and
45% more bytes on links ([the trial](trials/cheap-copies.md)).

[Packed columns](../docs/format.md#packed-columns) keep the same three streams. Each column lists its distinct cells, and columns that change together share
one pattern. Unpacking spells all the noise in bulk, makes each distinct cell once, and then copies cells into rows.

| A leaf, as rows / as columns | Stored, bytes | On a link, bytes | Packing, µs | Unpacking, µs |
|---|---|---|---|---|
| Scattered | 5,666 / 5,536 | 3,797 / 3,743 | 18 / 18 | 8.3 / 4.2 |
| Survey | 4,329 / 4,204 | 2,818 / 2,773 | 15 / 15 | 6.8 / 4.0 |
| Argos tracking | 1,351 / 1,431 | 826 / 857 | 8 / 9 | 4.3 / 2.1 |

Times are means of each leaf's best of five, on a busy machine. In a whole scattered run, unpacking fell from 2.1 s to about 1.1.
**Argos takes 6% more room,** probably because a value borrows its start from its column's first value, and not from the last.
The three other published files are stored with zstd either way, and gain nothing from this.

## What we guessed wrong
We expected three times the speed from removing branches alone. In plain Go the first version unpacked a scattered leaf in 7.4 µs, against 8.4:
the loops were bound by their instructions and bounds checks. The gain came with four small AVX2 loops, which the layout makes possible.
Each has a twin in Go, and every test of columns runs both.

The first packer was a quarter slower than that of rows. It now guesses a column's alphabet from one value, and checks all the letters together.

## Every packed leaf is tried
An early unpacker mishandled a long value among short ones. It passed on 10,000 sample leaves, and the random test caught it.
Such a fault would spoil all three copies alike, and copies are checked only by sample. So a packed body is decoded and compared before it is stored, as a delta is.
That takes about 4 µs for each whole leaf. One that fails is stored with zstd.
