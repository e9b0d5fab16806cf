# Old disks and retirements made a stale root fresh

Covers `admitted-false-fresh`. Its third case is [the snapshot](witness-from-a-snapshot-says-fresh.md).

**How it showed.** A root was fresh without an earlier one, after all its witnesses got old disks while another station with it was down; or after most witnesses were retired out of reach.

**Cause.** Hearing from all witnesses counted as enough, and a retired one counted as heard.

**Fix.** When too few witnesses remember, a hearing needs every station that is not retired.
And while a majority of an earlier set are retired and unheard, no ballot counts (`Past.Owed`). All other work goes on, so lost stations can be replaced as before.
Roots are fresh again once enough of them have answered, or are revoked, after which they can never bring a root back. `status` names them.
Having `retire` refuse would have needed a way to force it, and a boat with the key can't tell who is out of reach.

To retire a minority gives up what only it knows, unless [others are known to have lost their disks](#a-retired-minority). Otherwise a power cut that destroys one witness would end freshness.

**Tests.** The quorum's scenarios "All that saved root 1 as witnesses get old disks" and "Most witnesses are retired out of reach".

**Cost.** After most witnesses have rebooted together, they answer nothing at their heads until **every** station is up or retired. Replacing a lost majority takes `revoke` as well as `retire`.

## Attempts to break it

Random scripts for the quorum's scenarios, in which stations got old or empty disks and retired themselves, made no stale root fresh while any station on the roster had the newer one.

## A retired minority

A and B saved a fresh root. A got an old disk, and B was retired while it was down. A and C then called a stale root fresh, as A was taken to have merely rebooted.

But a station can mostly see the difference (`station/restored.go`). Its store is empty, or has had fewer changes than the memo says, or lies in a directory with another inode or time of birth
than when it last caught up. It notes that, and says so in its answers until it has caught up. If too few of a set remember, and one says so, each of the set that is retired and unheard is owed:
no root is fresh until it has answered or is revoked.

**Tests.** `TestRetiringTheLastWitnessThatHasARootMakesNoStaleOneFresh`, and the last two of the quorum's scenarios in `old-disks`.

**Cost.** A note, `station/place`, and `Restored` in the answer to `recall`. In that state, giving up a lost station takes `revoke` as well as `retire`. A folder that was moved to another disk counts as restored until it has caught up.

## Still open

- If B is revoked, the root is gone for good from all that can ever be heard. Either no root is fresh again, or one is that lacks it (`TestKnownBugGivingUpTheLastWitnessThatHasARootMakesAStaleOneFresh`).
  `revoke` can't refuse, as it must work on a stolen station.
- If A's disk goes back block by block, or file by file within its directory, and A reboots, the stations see just what they do when a power cut has destroyed B. `fresh` must then come back once B is retired.

Withholding `fresh` was built and run for both (`hearing.past`).

| A witness stays owed | The stale root | But |
|---|---|---|
| Even once it is revoked | Is not called fresh | Nor is any later one, for good: a revoked station can't be heard, and nothing is left by which to give it up. A scenario in `witnesses-change` fails |
| Whenever it is retired and too few remember, whatever is known of their disks | Is not called fresh, going by the rule; a disk that goes back block by block was not tried | After a power cut that destroys one witness, `retire` no longer brings `fresh` back. `TestAfterAPowerCutALostWitnessIsWaitedForUntilItIsRetired` and two scenarios fail |

The second only moves the operator's word from `retire` to `revoke`. Whoever took B for lost would go on to revoke it, and get the same stale root. Any further flag would do likewise, so both were taken out.

## Since then
A revocation is closed: no root is fresh after it until `repair --accept-loss`. A retirement beside a disk that went back block by block remains. See [limits-of-freshness.md](../limits-of-freshness.md).
