# Seeing and undoing a hand-in

## The problem
One boat's hand-in was over 3,000 commits. `log` could not pick them out, `revert` took one at a time, and a feed meant polling `diff`.

## Undoing many commits at once
The meaning is fixed: as if each were reverted in turn, the newest first. It must also be saved whole or not at all.

| Option | Why not |
|---|---|
| 3,000 reverts | Not atomic. Each reads a head that has all those before it pending |
| Read the head without that member's edits, as the revert of a rescue does | The commits must lie above one base. For a boat that syncs often, that replays all that everyone has written since |
| Before the first commit and after the last, as for one command | It takes back whatever others wrote between the member's syncs |
| **Spans** | Built |

A span is commits with nothing between them. A voyage is one span, and a boat that syncs has one for each sync. A record is read before and after
each span that edits it. Where one span's end has the same bytes as the next one's start, nobody has touched it, and they are joined.

**A wrong guess** was that a span can always be undone like one commit. Against reverts in turn, 4 of 12 random histories differed. In each, another
member had written to a record that the span had edited several times. The span as a whole was then left alone, where its last
commands could have gone. So such a record is read again around each command. Each is decided on the state that the edits before it will
leave, and goes in a later part of the same command. With that, 150 histories of 150 agreed (`TestAHandInIsUndoneAsByEachRevertInTurn` keeps ten).

The revert's writer is not known until it commits, so those later decisions see a stand-in. An edit that would name it is not written, and its record
is listed. A member's ledger must hear of each import of its own by name, so the parts of one revert may have different targets.

## The review
Counting edits by kind needs no read, but a hand-in that has been undone would look as it did, and so would a breach that has been mended. So the review
joins each member's ids with the diff of the two roots. A publication may be older than the retention. Its log is still there, so the counts then go by the
sources in each record, and say that they are rough.

## The feed
It is `diff` up to the newest settled root, so it needs no stored position, and a root is its own cursor. It asks a station for that root, and doesn't sync:
a read that handed over commits, or moved the head, would surprise. `--follow` asks every second, and lets go of the folder in between. The call `news` would
save those questions, but answers only every 10 s, and for kept areas. It was not tried.

## Times
3,000 commits of one record each, with a sync after every tenth, into 2 million records. One run, on a machine with a load of 300, so these are upper bounds.

| Wall seconds | On the station | On a boat that holds nothing |
|---|---|---|
| `log --author --since` | 0.11 | 0.6 |
| `review` | 0.34 | 1.1 |
| `changes` | 0.24 | 0.33 |
| `revert --author --since` | 1.4 | 3.7 |

With one import of 500,000 records, on the station, `review` took 2.4 s and `changes` 3.4. `revert --author` took 9.9 s, as did `revert` of that import's root.
