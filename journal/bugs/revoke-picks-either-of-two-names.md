# `revoke` picked either of two members with one name

Found by a tester, in an attempt to break [the fix of names](a-name-from-another-folder-is-lost.md).

**How it showed.** A folder with the atlas key that is at sea, or was restored, doesn't know of every name, and can give one again. `revoke NAME` then exited 0, and shut out one of the two for good, by chance. `name` renamed either.

**Cause.** The lookup took the last match in a map.

**Fix.** A name of several members that are not revoked is exit 2. Their ids and tokens work as ever, and so does the name once only one has it.

**Test.** `TestANameThatTwoMembersWereGivenRevokesNeither`. **Cost.** None.
