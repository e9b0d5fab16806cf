# An open page saved to another atlas that had come to be served at its address

**Found by** the reading of the documents (K9), and the tests of the page.

**How it showed.** For two seconds after the change, a save was confirmed, and went to the other atlas.

**Cause.** The page learned of its atlas only by polling.

**Fix.** [Each request names its atlas](../short-answers.md#the-pages-atlas), and the peer refuses another's.

**Test.** `TestAnotherAtlasIsRefused`, and `web/test/tabs.test.js` in a browser.
