# `resolve` of a longitude dropped a later latitude

**Found by** the tests of the clients.

**How it showed.** Two longitudes were listed. One boat then corrected the latitude, and `resolve` of the longitude replaced that unseen.

**Cause.** Each coordinate was checked by itself, and the latitude had never been listed.

**Fix.** That of [resolve-replaces-unlisted-values](resolve-replaces-unlisted-values.md).

**Test.** `TestResolveRefusesWhatHasComeSince`.
