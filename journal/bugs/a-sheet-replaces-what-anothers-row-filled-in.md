# A sheet with no root replaced a value that another member's row had filled in

**Found by** the second reading of the changed tests. No release had it.

**How it showed.** Tern imported a table again with an empty cell filled in. Skua's typed sheet had another value there, and
replaced Tern's with no conflict. At `30dd7ed6` the two conflicted.

**Cause.** [The new rule](../what-a-file-has-seen.md) asks whether the record has had another value, and an empty field is none.
Only another member's *patch* was spared as a first value. The oracle had been changed alike, and allowed either outcome.

**Fix.** Another member's put or import is spared too, if it gave the field to a record that was there without it. That reads nothing more.

**Test.** `TestRootlessSheet`, in `a_row_fills_it_in` and `a_put_fills_it_in`. The oracle demands the conflict again.
