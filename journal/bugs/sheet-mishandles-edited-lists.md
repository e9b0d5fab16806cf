# A list that is reordered in a sheet is dropped unlisted, and one that is typed into an empty cell becomes text

**Found by** the tests of the clients.

**How it showed.** Both with exit 0.

**Cause.** Order was ignored in every format, for the sake of archives. A column of lists kept no sample of its kind.

**Fix.** Order is ignored only in an archive. Lists, objects and percentages are kinds of column, as numbers are.

**Test.** `TestUpdateColumn/a_list_reordered` and `TestUpdateColumn/a_new_list`.
