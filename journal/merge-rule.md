# The merge rule, and how a record's state is stored

[Sources](sources.md) adds origins, stamps, pins and hiders to what follows.

## Problem
Peers with the same commits must compute the same bytes, whether they apply commits or merge roots, and no edit may
vanish. A state is also hashed, compressed and stored four times, and read for every record that a query checks.

## The rule
Each value carries the dot of its commit. A commit replaces what its parent root held and nothing else; a merge keeps a
value unless the other root has its commit and no longer holds it. `internal/record/model` says this in plain maps.

The alternatives were ruled out before this code was written. These are prototype figures, not repeated here: a
three-way merge (Dolt 2.3.1) lost a committed revert in 10 of 10 criss-cross merges; comparing visible values instead
of stored bytes gave a wrong merge in 1,312 of 3,000 histories; reusing a writer id after a disk restore broke a promise
in 28% of histories.

`TestRandomHistories` plays edits, merges and restores on 4 to 16 peers with wild clocks. After every step the state must
be canonical and equal the model in all its values, conflicts and visible fields, and a merge must be symmetric. At the
end, replaying the commits in another order must give the same bytes, and every value must be held unless a descendant
of its commit replaced it. That last check uses ancestry, not dots, so it checks the model too. 10,000 histories pass:

    go test ./internal/record -run RandomHistories -histories 10000

## The bytes
A state is a history that readers skip, then the shown fields in exactly the form of an edit's fields
([format](../docs/format.md#states)). So a put that replaces everything is one dot and a copy, and queries cost the same
however tangled a record's past. The other layout, a dot beside every value, was not built: it puts a byte on every field
and a comparison in every read.

Terms have one-byte codes, and strings lose their quotes. The price of the latter is that `State.Field` allocates for a
string; hot paths use `Lookup` and `Indexed`, which return the text and a flag.

For a 618-byte put of 19 fields, the edit is 308 bytes with its id, and the state 288 without it, of which the dot and
head are 20. A patch that sets one field and unsets another makes it 306. On a busy shared machine, with no allocation
in any of them (`go test ./internal/record -run xxx -bench Record -v`):

| Work | ns | Work | ns |
|---|---|---|---|
| parse the line (377 MB/s) | 1,641 | merge | 2,125 |
| validate an edit | 560 | print as JSON | 389 |
| put a new record | 33 | the four indexed fields | 38 |
| put over an old one | 147 | look up one field | 78 |
| patch | 1,615 | | |

A patch spreads the state into a table and encodes it again, through the same code as a merge. A splice for the one-dot
case would be faster, but a second way to the same bytes; it waits for a profile that asks for it.

The parser is written by hand because values must come back byte for byte, duplicate names and bad UTF-8 must be
refused, and nothing may allocate. Fuzz tests hold it against `encoding/json`.

## Small decisions
- The 1 MiB limit is on one edit as compact JSON, so that parsing and validating agree. Applying never refuses, so
  patches can grow a record beyond it.
- Names and ids are decoded, so half a surrogate pair in one is bad input. In a value it is kept, as are duplicate
  names in nested objects: a value is opaque.
- Setting and unsetting one field in the same patch is bad input. Unsetting it twice is not.
- If a writer signs two commits with one dot, a merge keeps the greater bytes, so it stays symmetric.
