# Strangers' handshakes took 600 MB

**How it showed.** A stranger opened connections, sent nearly all of a certificate of 255 KiB on each, and waited. An idle station went to 596 MB.

**Cause.** TLS holds a certificate until it is whole, and 1,024 handshakes may be under way.

**Fix.** A handshake ends once it has read over 16 KiB. A member's has about one. The same attack now leaves the station at 60 MB.

**Test.** `TestAStrangersHandshakeIsReadOnlySoFar` in `internal/link`.

**Cost.** A later build whose handshake is longer than that can't connect to this one.

## What else was tried
- Raw HTTP/2 frames, without TLS, and within TLS under the ALPN `h2`, `tidewater` or none, with no certificate or a self-made one. None got a frame back: HTTP/2 is handed only connections that are authenticated.
- Two stations and a boat logged at `debug` through invitations, joins, a used and a damaged token, a revocation, and HTTP requests with the API's token right, wrong and in the address.
  No token or invite key was in the logs, and no call of the logger is given a key. An error quotes a token that is typed in place of a name or a root, but only to whoever typed it.
