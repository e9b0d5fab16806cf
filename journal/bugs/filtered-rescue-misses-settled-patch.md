# A shut-out boat's filtered file left out settled records that were patched to match

**Found by** the attack on [rescues without a call](../rescue-without-a-call.md).

**How it showed.** `--species Gadus` printed nothing.

**Cause.** A record that was not aboard was judged by its put alone.

**Fix.** A settled patch that can't be tested is taken, whether or not the record was put.

**Test.** `TestRescue_AFilterTakesASettledPatchThatItCannotTest`.
