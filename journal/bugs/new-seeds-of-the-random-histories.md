# New seeds of the random histories

Ten seeds failed that nobody had traced, and the next 300 of the oracle gave four more. "Before" is `d3ab02e9`. Its sheets with no root
replaced every correction, and its model allowed that, so their seeds passed there. Nothing was timed.

| Seeds | Failed before | Wrong | Cause |
|---|---|---|---|
| 3176 | No | Product, a loss | A pending row was read without what it hides |
| 5253 | No | Product, a loss | A patch of a row alone dropped the values that it spared |
| 2078, 3294, 2297 | No | Product | A patch of an old record was taken for its row |
| 2367 | Yes | Product | A rescued copy's parent lost a branch of a fork |
| 2076, 5156, 5212; 5055 | No | [Judge](../changed-tests.md#the-judges-of-random-histories) | A scope spares too; an author may be unknown at sea |
| 2004, 2352, and editcheck's 2280 and 2337 | Yes | Judge | A refusal that it didn't know; reverts out of order |

**A wrong guess:** that the first fix had mended 5156 and 5212. They pass with the mended judge and the old product.

## A sheet over a pending row
A boat imports a row that agrees with a colleague's correction, and then a stale sheet. The sheet read only the row, which is the boat's
own, and so spared nothing. But the commit acts on the whole record if that is aboard, and the correction went with no conflict.
Now both read the same: what lies under the row, where that is aboard.

That left a gap, found by reading and then shown by `TestRootlessSheet_SparesWhatItFetchesUnderAPendingRow`: in port, the record comes aboard
with its neighbour's, between the read and the commit.

| Option | Verdict |
|---|---|
| Fetch under every pending row | A sheet for the boat's own new rows would wait for a link at sea |
| Spare at the commit whatever is hidden, even if it agrees | `update` would conflict with values that it has shown |
| **Decide such a row in the second pass, once all are read** | Chosen. Tables did already |

If the record is not aboard, the commit confines the patch to the row. It made that scope afresh, and lost the spared values, though the
answer had counted them as `contested`. So after a swap, a sheet erased the other boat's patch of its own row. An export's spared values take the same path.

## A patch of an old record
With no stamp, any source could be the row, and each was looked up. But only a patch names a row, or holds a null of its own. Those are now
known at sea too. That ends a needless conflict (2297), and a loss with a warning: the removal of a record's only value.

## A rescue on a fork
The seed failed only in some runs, probably as random writers decide which commits are merged together. Three short histories fail in all.
A copy's parent is joined from the originals that stand for its past. `Join` goes by numbers, so a base with one branch dropped the tip of the other.
The copy conflicted with what it had corrected, or named a commit without that one's past, and could not be merged. The dropped tips are now checked by hash.

**Reading such a copy's root** was wrong at first: a view went by numbers, and skipped the tip on the other branch. It now merges the version's sealed commits into
its base. That had been thought impossible under the lock of writes, but only sealing takes that, and the journal's commits can stay on top. The head's log tells
which writers have forked, so no other read asks anyone. `TestARescuedCopyOnAForkIsReverted`

## Left open
- **A revert's removal is not pinned** (editcheck's 6312, also before). A value that another member's revert brings back outlasts the next import,
  in a conflict. A null has the row's origin and no pin, and goes with the row. Pinning it changes what reverts write, and the model with them.

## Resolving within a row at sea
Once that was allowed, `resolve` said "has no conflict" of one that lay under the row (6203, 6215, 6220, 6244, 6284). Now only the whole record
can say so, and out of reach it exits 3 as before.
