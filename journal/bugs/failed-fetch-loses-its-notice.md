# A failed fetch lost its notice

**Found by** the tests of the page.

**How it showed.** After the Wi-Fi dropped during "Sync and fetch this search", the red notice went in 2 s, and the page looked as after a success.

**Cause.** [An earlier fix](notice-outlives-its-cause.md) hid every notice that named only a cause which had ended.

**Fix.** Only the notice of silence itself goes. That of a failure stays, in the past tense, and so does that of a fetch that was not whole.

**Test.** `web/test/link.test.js`, which had expected the notice of a failed download to go.
