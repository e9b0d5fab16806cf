# A collected root could be shared, and took its name for ever

**How it showed.** In a recording of real processes, a boat shared a root that the stations had collected, while two of them were cut off. `tag --share` exited 0, and nobody could
read that name. With all stations up it exited 1, but the name had been agreed by then, and could never be used for another root.

**Cause.** The name was agreed first, and the root claimed afterwards, as an own tag is. That ignores a claim that fails, as it must at sea.

**Fix.** The root is claimed first, under an id that the member's next claim withdraws, which leaves it a whole retention period. If that claim is late, the command exits 1,
and if it is not answered, 3. Only then is the name put to the witnesses.

**Tests.** `TestACollectedRootTakesNoSharedName` and `TestATagIsNotSharedUntilTheStationsKeepItsRoot`.

**Cost.** One more round to the stations. A station that has just fallen silent holds that up for a third of the timeout, and 2 s at most. `claim` has a new field, `Linger` (protocol 3).

## Attempts to break it
Real processes shared tags from boats and from stations, serving and not, in atlases of 1, 2, 3 and 6 stations, with one dead, paused or cut off.
In those that failed because the name was taken, the next `sync` withdrew the passing claim, and until then `status` said so. Two things broke, and are fixed:
- **A boat claimed only at its nearest station,** and exited 3 if that one was silent or cut off from the others. It now turns to another, as it does for the name.
  Test: `TestATagIsSharedByAnotherStationIfTheNearestCannotClaimItsRoot`.
- **Any one paused station made `--timeout 2s` end in exit 3,** though most witnesses had the claim. Test: `TestAClaimLingersForASilentStationOnlyAsLongAsItIsAskedTo`.

Six real stations then collected a root. With one of them paused and `--timeout 2s`, sharing it exited 1 after 0.7 s. With one back from an old disk that retained it, sharing exited 0, and rightly:
the others took it back and made its segments again. A read of it exited 3 at first, and had all its records 7 s later.
