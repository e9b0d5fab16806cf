# Only a choice ends a conflict

## The problem
A record shows one value of each conflict, and an edit replaces all that its parent holds. So anything that wrote a field ended its conflict,
whether or not a person had seen the other values. Testers found six ways: an update, the coordinate that completes a patch, two of `resolve`,
and two reads that hid a conflict from someone who then edited.

## The rule
A choice is a `resolve`, or an edit of one record that names the field. Whatever the product works out by itself spares the values that aren't shown:
every patch of a correction in bulk, and every field that `atlas` adds to a patch. That is decided in one place, `view.sparing`, as the commit is checked,
and takes no format beyond the [scope](exact-edits.md).

| Option for an update | Why not |
|---|---|
| Refuse if any match has a conflict | One conflict among 5,000 records would block plain work, and at sea it may not be resolvable |
| Show the values in the preview, and end them | The preview has ten records, and is optional |
| Skip those records | The correction would be missing from them, with nothing to say so later |
| Write a restore, which is exact by field | The spared values would get new dots, so that a concurrent `resolve` would not end them |
| **A scope without the origins of the unshown values** | Chosen |

A scope is by origin, not by field. If one commit wrote the unshown value of `a` and the shown one of `b`, an update of both leaves a needless conflict in `b`.
Nothing is lost by that. A scope costs some 25 bytes an origin, and only records in conflict get one.

**A delete by filter** asks for whole records to go, so most of their conflicts are moot. My first plan spared every record in conflict, which leaves
strays of a deleted test cruise. Now a record stays only if one unshown value would take it out of the filter: two members' different records with one id,
or a disputed species. Its delete gets the empty scope, and so becomes a conflict of its own. Each value is tried by itself, so a
hidden position outside a concave polygon can be missed; the record is then deleted as it showed.

**An update writes only what differs.** Two equal corrections that are made apart each see a change, and both must be reverted. Made in turn, the second is an empty commit.

## Reads
A pending import's row can be read without the record under it, which is what lets a boat import at sea. `get` now reads that record too: from the store, or from a
station that answers within two seconds, and otherwise it says `conflicts_unknown`. I left queries alone. They give a record's own fields by contract, and to read under
every pending row would make a large import cost each query a lookup a row. Corrections do pay that, where the store holds the records.

## The oracle
Its model wrote a patch for every match, and let a scope spare only displaced values. It now expects only the changes, and `CheckCorrection` judges both ways:
every unshown value must be spared, and nothing else may be.
