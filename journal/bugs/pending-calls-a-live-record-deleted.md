# `pending` showed a live record as deleted

**Found by** the recorded check of the promises.

**How it showed.** A boat deleted a corrected row that a colleague's edit kept alive. In port too, `pending` gave it no `doc`, and its filters left it out, until `get` had fetched the record.

**Cause.** The list used the record under such a row only if it was aboard.

**Fix.** It fetches those records if a station is in reach. Otherwise the line has `"unchecked": true`, and a filter lists it if the row would match. To exit 3 would break the promise that `pending` works offline.

**Cost.** With such a row, a boat that isn't serving takes a moment to find that it is at sea.

**Test.** `TestPending_OfADeletedRowThatLivesOn`
