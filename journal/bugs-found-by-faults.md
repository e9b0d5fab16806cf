# Bugs that faults found

Each entry says what was seen, why, and which test now holds it. The promises are numbered as in
[promises.md](../docs/promises.md).

## No commit could be read back

- **Seen:** at 483b02d, in the checker's first run and with no fault: "run is not signed by its author" (promises 1, 15).
- **Cause:** a member signs a prefix and the message, but a run's signature was checked against the message alone. The
  package's own tests had a signer that left the prefix out too.
- **Fix:** 67a9949. **Test:** any that commits on a real peer and reads back, such as the checker's `TestShortRun`.

## One set of commits had two pending names

- **Seen:** in about one seed of nine, from a1ae6b8 on (promise 2). Two boats that had swapped could disagree.
- **Cause:** the name included the settled base on which the commits stood, and peers stand on different ones.
- **Fix:** 416c059; see [pending-names.md](pending-names.md). **Test:** `TestAUnionKeepsItsNameWhenTheBaseMoves`.

## One paused peer stalled every commit on its machine

- **Seen:** at 3fe6466, three fleets hung in every commit for nearly four minutes, while a peer of a fourth was paused
  (promises 14, 15). Holding the lock with `flock` showed the same.
- **Cause:** the writers' notes of one user shared one lock, which was waited for without limit.
- **Fix:** 35c906b stopped the waiting, and 6c5ae3d did away with the lock: a note is named by writer and commit, and is
  claimed by removing it. Notes had also piled up, and now go after three weeks.
- **Tests:** `TestAClaimNeverWaitsForAPausedProcess`, `TestOnlyOneFolderClaimsANote`, `TestOldNotesAreRemoved`.

## One flipped bit could keep a peer with pending commits from opening

- **Seen:** the mutant that skips the packs' fsync wouldn't start: "add the commit journal to the head: chunk is
  missing". A flipped bit in the base's root gave the same in the real product (promise 17). The checker can't see this
  itself, as it flips bits only where nothing is pending.
- **Cause:** replaying the journal read the base's root and log to tidy the head, and failed without them. Only an open
  peer can fetch them again, so the pending commits were stranded.
- **Fix:** 7959732 leaves the head untidy in that case. **Test:** `TestAPeerWithPendingCommitsStartsAlthoughItsBaseIsDamaged`.

## `log` took minutes over long links

- **Seen:** at e8d1ee7, on ten machines with round trips of 50 to 300 ms. A full `log` took from 53 s to over 180 s,
  when the checker calls it hung (promise 14). On one machine it had never shown.
- **Cause:** runs were fetched one after another, at two round trips each.
- **Fix:** 7a61f76 fetches 64 at once. **Test:** `TestALogFetchesItsRunsSideBySide`.
