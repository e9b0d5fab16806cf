# One flipped bit in a large `roster` kept the folder shut

**Found by** the tests of disks.

**How it showed.** With over 16 KiB, which is 45 stations, every command exited 1, and said to restore a backup or join again.

**Cause.** A flipped bit is looked for only up to that size, as the time grows with its square, and any other damage was fatal.

**Fix.** `roster.copy` has the same bytes, and replaces a damaged file. To start from an empty roster was not enough: a boat at sea could no longer swap, and an only station would let its revoked members back in for good.
If both are damaged, the roster counts as missing. A boat then admits no other boat, by a swap or a file, until a station has given it one. A station that knows of no other refuses to open, and asks for any member's roster.

**Cost.** Each change of the roster is written twice.

**Test.** `TestDamagedRoster_letsNoRevokedMemberIn` in `test/e2e/repair`.
