# Revoke was offered without a token

**Found by** the tests of the page.

**How it showed.** The page asked "for good", and then the API refused.

**Cause.** The page went by the role alone.

**Fix.** `/api/members` has `has_token`. Without one, the page says how to invite and revoke. A reader is likewise no longer offered the choices of a conflict.

**Test.** `web/test/manager.test.js`.
