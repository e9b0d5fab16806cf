# One silent station made a boat believe that it was at sea

Covers `one-paused-station-gives-short-answers` and `shared-tag-out-of-reach-is-bad-input`.

**How it showed.** With the boat's last station paused, and four others up, `conflicts` and `log` printed nothing. `query --root NAME` exited 2 for a shared tag
that the boat had not heard of, and did so at sea too.

**Cause.** `Directory.Refresh` asked one station. One caller took its failure for being at sea, and another dropped it.

**Fix.** `Directory.Reach` tries one more station for each half second of silence, and has the reads that follow pass over the silent ones. A name that is unknown is
sought until the timeout. It is bad input only once a station has heard half the witnesses, all caught up, as one station alone may have missed a tag. The same goes for a member's name in `revoke` and `name`.

**Tests.** `TestOneSilentStationIsPassedOver` and `TestANameIsBadInputOnlyIfTheWitnessesDenyIt`.

**Cost.** At sea a misspelt tag takes the timeout (15 s by default) and exits 3. In port it costs a few more round trips. Protocol 3 adds `Confirm` to the `directory` request; a station of protocol 2 is believed without it.
