# Hand-over by file

## The problem
A boat with no link could pass its work on only with `pending --edits`. That makes copies under the receiver's name, and
needs a station in reach.

## The choice
The file is one side of a swap with a peer that holds nothing, so the code that packs, checks and admits commits is the
swap's own. A swap has two things from its link, which the file must replace:

- **Who is speaking.** A checksum would find damage, but a revoked boat could then hand over by file what no peer would
  take by link, and the roster in its greeting would have no sender. So the writer signs the whole file.
- **An end.** A swap stores chunks as they come. The file is first copied to scratch space, and nothing is taken in
  before its signature has been checked. That also serves a pipe or an upload, which can't be read twice.

A swap also sends the leaves that patches fall in, if both boats are on one root. The file leaves them out, as its
writer can't know the reader's root, and it may go by mail. A boat at sea that lacks them carries those commits without
showing them.

A reader refuses the file. Stations take no commits from a reader, so its next sync would fail for good.

## Measured
| Commits | File | Writing | Taking in, on a station |
|---|---|---|---|
| 2,367 patches | 8.4 kB | 0.04 s | 0.14 s |
| Those, and one field in a million records | 164 kB | 0.03 s | 3.1 s |
