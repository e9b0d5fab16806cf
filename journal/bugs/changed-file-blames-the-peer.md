# A changed file was blamed on the peer

**Found by** the tests of the page.

**How it showed.** A file that was saved again after its preview gave "Tidewater is not answering", in a notice that covered Cancel.

**Cause.** Chromium refuses to read such a file, and `fetch` reports that as it does a dead server.

**Fix.** When a request with a file fails, `api.js` reads a byte of the file, and so tells the two apart, for taxa and commits too. The importer forgets the file, so that choosing it again previews it. A dialog leaves room for a notice that stays.

**Test.** `web/test/importer.test.js`.
