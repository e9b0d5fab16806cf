# A boat said `online` after its link had broken

**Found by** [breaking the aged boat](breaking-the-aged-boat.md).

**How it showed.** A manual boat's link broke in silence, and its next `status` said `online`.

**Cause.** `status` sent a ping if the link had been quiet for 50 s, and did not wait for the answer.

**Fix.** On any boat or reader it pings, and waits for two seconds and twice the last call's time, ten at most. A page
asks every two seconds, which would be some 500 kB of pings an hour. So after 20 there is one in each 50 s, and with a
page open a break can still go unseen for that long.

**Test.** `TestAManualBoatIsOfflineOnceItsLinkHasBroken`.
