# Stations that never deliver delayed catching up, and recalls fetched one root many times

**Found by** [the work on a woken station](../a-woken-station.md#what-is-left) (K66, K116).

**Cause.** Each hearing under way added a second to the wait for the next, whoever named what. Ten liars cost over 20 s. A restarted station's recalls went past that queue altogether.

**Fix.** A head that more stations name than name any under way begins after one second. Recalls take their turn in the same queue.

**Cost.** A recall may wait for a hearing, usually a second at most. Liars that outnumber the stations which name any one true head still cost what they did.

**Tests.** `TestHearing_behindStationsThatNeverDeliver`, which allows 3 s, and `TestHear_fetchesOneRootOnce`.
