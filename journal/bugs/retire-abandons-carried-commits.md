# `retire` exited 0 while the station carried commits that no other had

**Found by** the recorder of clients' requests.

**How it showed.** In a split, a station took in a file of commits that built on a root of the other side. `retire` began, the split ended, and it exited 0. The commits never settled.

**Cause.** `retire` synced once, at the start, and that sync put the commits off. What followed looked at the inbox and the head, and not at what the peer carries.

**Fix.** Once all else is handed on, it settles what it still carries, and hands that on too. If they can't settle in time it exits 3, and names `sync --to-file`.
Commits of shut-out members that it has set aside hold nothing up, as no station would take them, but `retire` counts them.

**Test.** `TestRetire_SettlesTheCommitsThatItCarries`.
