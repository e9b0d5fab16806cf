# An empty list of species deleted a whole area

**Found by** the tests of the clients.

**How it showed.** In Go, `Delete` with a box and `Species: []string{}` deleted every species in the box.

**Cause.** An empty list is no condition, and only HTTP refused one.

**Fix.** `Update` and `Delete` refuse a list that is empty and not nil. Reads still take it for no condition: programs rely on that, and it destroys nothing.
A nil list can't be told from one that was never given.

**Test.** `TestUpdate/of_an_empty_list_is_refused`.
