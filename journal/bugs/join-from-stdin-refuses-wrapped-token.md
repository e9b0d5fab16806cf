# `join -` refused a token that a mail had wrapped

**Found by** the attempts to break [the fix that added it](other-accounts-use-the-api.md#tokens).

**How it showed.** It called the token damaged, though `join "$TOKEN"` took the same text.

**Cause.** It read only the first word.

**Fix.** It joins lines until the token is whole, or until an empty one.

**Test.** `TestJoin_ReadsItsTokenFromStdin`.
