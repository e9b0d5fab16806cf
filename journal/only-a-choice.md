# Only a choice ends a conflict

## The problem
A record shows one value of each conflict, and an edit replaces all that its parent holds. So anything that wrote a field ended its conflict,
whether or not a person had seen the other values. Testers found six ways: an update, the coordinate that completes a patch, two of `resolve`,
and two reads that hid a conflict from someone who then edited.

## The rule
A choice is a `resolve`, or an edit of one record that names the field. Whatever the product works out by itself spares the values that aren't shown:
every patch of a correction in bulk, and every field that `atlas` adds to a patch. That is decided in one place, `view.sparing`, as the commit is checked,
and is written in the patch's [scope](exact-edits.md), as a list of spared values.

| Option for an update | Why not |
|---|---|
| Refuse if any match has a conflict | One conflict among 5,000 records would block plain work, and at sea it may not be resolvable |
| Show the values in the preview, and end them | The preview has ten records, and is optional |
| Skip those records | The correction would be missing from them, with nothing to say so later |
| Write a restore, which is exact by field | The spared values would get new dots, so that a concurrent `resolve` would not end them |
| A scope without the origins of the unshown values | I built it first, as it takes no format, and thought its needless conflicts rare. But a put's origin holds every field, so an update of three fields made three conflicts of one, and a `resolve` could leave its own field open |
| **A scope that lists each spared value, by origin and field** | Chosen |

What a patch does to a source still depends on those two alone, so roots converge; the generators of the merge rule's property tests now make such patches.
A spared value costs 20 to 30 bytes. A scope has room for 9,000 or more, and a patch that would need more is refused.

**A delete by filter** asks for whole records to go, so most of their conflicts are moot. My first plan spared every record in conflict, which leaves
strays of a deleted test cruise. Now a record stays only if an unshown side would take it out of the filter: two members' different records with one id,
or a disputed species. Its delete gets the empty scope, and so becomes a conflict of its own. Each value is tried by itself, and so are
all those of one origin, of one writer and of anyone together. A position is tried only whole.

**An update writes only what differs.** Two equal corrections that are made apart each see a change, and both must be reverted. Made in turn, the second is an empty commit.

## Reads
A pending import's row can be read without the record under it, which is what lets a boat import at sea. `get` now reads that record too: from the store, or from a
station that answers within two seconds, and otherwise it says `conflicts_unknown`. I left queries alone. They give a record's own fields by contract, and to read under
every pending row would make a large import cost each query a lookup a row. Corrections do pay that, where the store holds the records.

## The oracle
Its model wrote a patch for every match, and let a scope spare only displaced values. It now expects only the changes, and `CheckCorrection` judges both ways:
every unshown value must be spared, and nothing else may be.

## The checker's judge
It held that a patch of one coordinate replaces every position, and so failed runs under this rule. Which position was shown depends on clocks that it doesn't see.
So each position that such a patch met in conflict may now be gone or not, but the other coordinate's values must all stay listed for as long as nothing else writes it.
That is stricter about the loss which this rule ends, and looser in one thing: it no longer sees if the shown position survives the patch. `TestPatchOfOneCoordinateReplacesTheShownPosition` does.
