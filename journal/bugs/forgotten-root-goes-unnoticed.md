# Stations went on saying `fresh` after a boat had shown them a root that they had forgotten

**Found by** going through the assumptions of [the proofs](../limits-of-freshness.md#what-no-rule-can-close) about whole machines that go back. Each assumes that nobody calls who knows better.

**How it showed.** The disks of the two witnesses that had a root went back block by block. A boat called with that root, and was told that its commits were lost. Everyone else's `sync` stayed `fresh`.

**Cause.** A caller's unknown base was no evidence, as any boat can make one up.

**Fix.** The boat now [shows the station's signature](made-up-root-is-read.md), and the witnesses are told.

| The witness | Then |
|---|---|
| Has caught up only from others that had rebooted too, and no station knows the root | It withholds `fresh` until `repair --accept-loss`, as after a restore that it had noticed |
| Has signed the root itself, and doesn't know it | It catches up again, once in each run. That shows up a snapshot of its memory, even with the root's other holders down |

A plain power cut forgets no root, so it still needs no operator. A root that the boat got before the last accepted loss raises none again, or every boat that came home would.
That goes by the boat's clock, so a wrong one may hide a loss, or ask for the command once more.

**What stays.** The proofs hold until such a member calls.

| Case | What shows it up | Otherwise |
|---|---|---|
| A founder, or an earlier fleet, goes back whole | Any later member's roster, as before | It is a reboot |
| All holders of a root go back | Now, a member with that root | It is a power cut |
| One of five or fewer is resumed | Its clock, a later life, and now a member with a root that it signed | It is a pause |
| Backups of different times | The stations know, and hold boats back | The missing commits may be at sea, so only the operator can give them up |

**Tests.** `TestDisksThatWereRolledBackAreShownUpByABoat`, `TestAWitnessResumedWithItsMemoryIsShownUpByABoat`.
