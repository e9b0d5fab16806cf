# A keep or a download at sea gave no sign

**Found by** the tests of the page.

**How it showed.** Nothing happened for 15 or 32 s.

**Cause.** Each waited for a station for the peer's whole timeout, and said nothing meanwhile.

**Fix.** Both say at once what they wait for, as does the preview of Correct all. At sea, every read of records that names no timeout gets 2 s, and a keep of what is not aboard is refused before its question.

**Test.** `web/test/link.test.js`.
