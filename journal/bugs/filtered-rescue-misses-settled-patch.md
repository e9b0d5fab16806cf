# A shut-out boat's filter missed settled records that it had patched

**Found by** a tester of the fixes to rescues.

**How it showed.** A record was put as Unknown, patched to Gadus and synced. After the boat's revocation, `pending --edits --species Gadus` printed nothing, with exit 0.

**Cause.** A settled record that is not aboard was tested by its put alone.

**Fix.** Each put is tested with the peer's later patches folded in, in the order of their times. To take every patched record, as is done where there is no put, would have printed other species too. It costs a sort of those edits.

**Test.** `TestRescue_FiltersSettledRecordsAsTheyWerePatched`.
