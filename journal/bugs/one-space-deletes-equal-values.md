# `delete --where 'haul!= 5'` deleted haul 5 too

**Found by** the tests of the clients.

**How it showed.** Where the column was stored as text, every record matched.

**Cause.** A number may have a space beside it, but the text to which strings were compared kept that space.

**Fix.** The text of a number is trimmed too. Any other value with a space at either end is refused after `!=`, unless it is in quotes.

**Test.** `TestWhere_stray_space` in `internal/model/index`.
