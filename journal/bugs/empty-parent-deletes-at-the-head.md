# An empty `parent` meant the head

**Found by** the tests of the clients.

**How it showed.** `/api/delete` with `"parent": ""` deleted a record that the preview never had.

**Cause.** Only query strings and filters were checked for empty values.

**Fix.** Every JSON body refuses a `parent` or `root` that is empty or null.

**Test.** `TestASlipInABodyChangesNothing`.
