# A boat's own work, members' names, and undoing

## Problem
A trial as a new user found three gaps (not our own run). With no station in reach, `log`, `diff`, `history` and `conflicts` exited 3, even for a
record just edited. Conflicts named writers by hex ids, and nobody could tell which member to revoke. And a boat deleted 5,430 records of others
with no warning and no way back but `diff` and `jq`. Rejected options below fail by argument; none was built.

## Answers that may be partial
A query is never partial, and scripts rely on the same of `diff` and `conflicts`. So a part is given only by a boat or reader that no station
answers, and comes with `ErrPartial`. That also matches `ErrUnreachable`, so a program that doesn't know of it still sees a failure. The command line and
the API turn it into a sentence. A call that names both a root and a timeout gets the whole answer or exit 3, as before; the promise checker's calls do, so it is unchanged.

Waiting for the read to fail takes 15 s, and a connection may look alive long after the link has gone. So one small call decides first, within 2 s.
A serving boat whose last dial failed skips even that.

Three stations with 300,000 records, and a boat with 200,000 pending edits, whose packets are dropped silently. One run on a busy machine, in seconds:

| | `log` | `history` | `conflicts` | `diff` | `pending` |
|---|---|---|---|---|---|
| Serving | 0.5 | 0.5 | 1.2 | 3.9 | 4.3 |
| Not serving | 2.5 | 3.8 | 4.4 | 6.6 | 5.0 |

`diff` and `pending` print 200,000 lines. The first `log` after the cut took 2.0 s, before those edits were made.

## Where names live
| Option | Why not |
|---|---|
| In the credential, which every run carries | Its size is fixed, so earlier builds would refuse the member. Nobody could be named later |
| In the roster | Earlier boats refuse a roster with an unknown kind of statement |
| As records | Queries would have to hide them, and a boat would have to keep their range |
| **Signed entries beside the roots, keyed by invite key** | Chosen. Shared tags are entries too |

A root names writers, not members, so a boat reads one run of each new writer and remembers whose it is. To have that at sea it does so after a sync, for
at most 64 writers, and only if any member has a name. A one-edit `sync` at 150 ms, from a boat that is not serving, five times each, alternating:

| | ms | Bytes sent and received |
|---|---|---|
| Before | 492-509 | 3,351-3,397 |
| After | 490-524 | 3,456-3,546 |
| With names, the first time, with a new writer | 816 | 4,529 |
| With names, after that | 491-509 | 3,475-3,519 |

Plain `conflicts` doesn't say "yours", so that peers still print the same bytes for one root.

## Revert
It compares each record before the commit, after it, and at the head. By values alone, another member's confirming of a value would be undone. By dots
alone, commits could not be undone one after another, since each revert is itself a later write. So a field counts as written since if its value differs,
or if another member wrote it. A record that the commit added stays whole if any field was. Reverting 200,000 edits took 5.0 and 6.1 s.

The commits of one large import now share one time, by which any peer can tell where it begins. The import log forgets the reverted rows before the commit is made.

Two faults showed on a fleet of three stations and three boats. Given the root of a sync, `revert` undid its newest commit, which was 916 records of
another boat. A settled root now stands for a commit only if a station made that, as only a lone station's import returns one. And reverting an edit
that was in conflict with another member's deletion ended the conflict, as any edit does, so that the deletion went unseen. Such a record is now left alone.

## A wrong guess
It seemed that any hash could be shared under any name. But a tag comes before a hash prefix, so one boat could have changed what a hash means to all.

## Why two of the exceptions to the promises stay
Both are what the contract asks for, and neither writes or passes off anything wrong.

- **Undoing at sea exits 3** (59). A put or an import is made without reading its record, so the boat may not know what was there. That can be another member's record with the same id, outside every kept area.
  Undoing means bringing that back, and no edit says "whatever was there before" without a change to the merge rule. A delete would hide that record in silence. So it needs data that is out of reach, which is exit 3 with nothing changed.
- **`history` stops at collected roots** (41). The promise is to list each commit, or say that the list is cut short. It says so, and exits 3, as a part must. Nothing indexes commits by record, so the rest would take
  reading every commit of the atlas, which is done up to 250,000 edits. An index would be a new format; without the bound one `history` could fetch billions of edits over a boat's link.

## Limits
- At sea, undoing the adding of a record exits 3 unless its absence before can be shown from what is aboard. A delete could hide another member's record with that id.
  For the same reason a copy of a row that is dropped from a file stays [until the next sync](bugs/dropped-row-stays-at-sea.md) if the boat has imported it only at sea. What was fixed is that one such row made an import overlook the kept records too.
- `log` shows a large import as several commits. Reverting the newest undoes them all, and [any other is refused](bugs/revert-undoes-another-commit.md).
- Reverting another member's import can't clear that member's import log. A large import by an earlier build is reverted one commit at a time.
- Two members who share one name for different roots within the same few seconds may both be told that they have it. The earlier stands.
- Asking first counts only records that can be reached, and scripts get no warning: a put would have to read its record.
