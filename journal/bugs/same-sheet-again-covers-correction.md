# The same sheet, imported again, is shown over a later correction

**Found by** the tests of the clients.

**How it showed.** The first import was given `--root`, or somebody had made the same change already. The second then conflicted with a correction made in
between.

**Cause.** The first was not noted under its export's root, or had written nothing.

**Fix.** Every import of an export is noted. A changed cell that agrees with a later edit is written beside that, as it would have been before a sync, and is
not counted as a change.

**Test.** `TestUpdateAgain/after_it_has_only_agreed` and `TestSheet/of_a_root_ahead_of_the_head`.
