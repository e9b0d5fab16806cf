# A feed ended while a sync held its folder

**Found by** clients.

**How it showed.** `changes --follow` exited 1 after 30 s, beside a `sync` that waited for a station.

**Cause.** It went on only after `ErrUnreachable`.

**Fix.** It goes on after `ErrBusy` too, unless it has a timeout.

**Test.** `TestFollow_outlastsWhatPasses`.
