# A rescue needs no call, and copies may come in any order

## Problem
A rescue knew what was lost only from a station's answer, which a revoked peer never gets. And it took any copy of a commit for as good as the commit, although one that was made before its past arrived replaces nothing.

## What a shut-out peer prints
| Option | Why not, or why |
|---|---|
| Its commits since its last fresh root | Right for a split, but a restore loses fresh roots too |
| Let it ask what the stations lack | A revoked member would read the log, and a folder without its identity still couldn't |
| All its commits, on the head where their base is unknown | They would replace what others have written since, with no conflict |
| All its commits, on the empty root where their base is unknown | Each correction would conflict with what it corrects |
| **All its commits, and how each base follows from an earlier root** | The replay steps down to the newest root that is left, and knows just what each commit had seen |

The steps go through the commits' bases, and through the known roots 1, 2, 4, 8… places below each. They stop at 50,000 tips, about 5 MB. An older base that is lost needs `--root`, and the error says so.
Settled commits name their past by base and not by tip, so they are ordered by how many commits that base has.

`commit` passes over a writer whose last settled commit is proved to be ashore, as it reads. So those cost no memory, no fetch and no lookup of a base.

**Cost.** The file of a revoked peer is as large as all that it ever wrote. A filter takes a settled patch or delete whose record is not aboard, as it can't test it.

## Copies that came early
| Option | Why not, or why |
|---|---|
| Don't copy another's commit whose past is missing | If its boat has sunk, it is lost |
| Wait for the other boat | Two can wait for each other |
| Commit the edit anew | It would bring back whatever has replaced the first copy |
| **Copy the edit again, on its past** | Copies of one commit are [kept alike](../docs/format.md#copies), so the second adds only the order |

Only edits of records that the missed commits edit are repeated (`recovery/early.go`). Two guards came from trying to break it:

- A second copy must not build on the first. A put would take the first's values, and being kept alike, lose its own.
- A record is left alone once another edit has seen its copies. If that was a revert, the second copy would remove the earlier values and have none itself.

A boat's file now has the lost commits that it carried for other members too, as its way back had: their own boat may be gone. A station's doesn't, or it would undo `--back-to`.

A boat remembers its way back for a year, and replays it when its log gains a writer that may hold what was lost.

Looking for this showed that a replay missed a member's copies of its own imports, unless the originals were in the file: those writers carry their member's mark, and are not tied to their origin. It now reads the first run's description of each writer of that day.

## What is left
- A revoked peer that has met nobody since doesn't know it. A random run with real processes met that, so `pending --edits` now asks for 0.8 s if its base was never fresh, and prints steps in any case. Out of reach, it still has only what is pending.
- A correction whose first copy was replaced before its past arrived leaves that past as a conflict.
- A station prints none of its commits that it has dropped as other stations' to keep.
