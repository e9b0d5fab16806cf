# A revoked boat read through an earlier member's TLS session

Found by the test of libraries and standards.

**How it showed.** A `join` was killed after its handshake, and the folder joined again with a new token. Once that member was revoked, it went on syncing and reading.

**Cause.** A resumed session shows no certificate, and has the identity of the handshake that began it (RFC 8446, 2.2). The saved sessions were tied to the build, and not to the member.

**Fix.** They are tied to all that the certificate has: the versions and the credential.

**Cost.** One full handshake after the upgrade, which a new build needs anyway.

**Test.** `TestAResumedSession`, "is not that of an earlier member of the folder".
