# The limits of freshness

A root is `fresh` if it holds every root that was called fresh before. The known issues listed six ways in which stations broke that, or gave a boat a
wrong shared tag or a root that it could not read. This entry says which are closed and how, and proves for the rest that no rule can close them.
[freshness.md](freshness.md) has the design that it builds on.

A proof here is two runs. The peers that must answer have the same bytes in both, and hear the same, but one run needs an answer that is wrong in the other.

## Losses: withhold `fresh` until the operator speaks

**The problem.** A witness that could not catch up from enough others fell back on hearing every station. That is right only if the lost root is on one of them.
If all were restored, or the last witness with the root was revoked, the hearing ended well and the root was gone.
[An earlier try](bugs/admitted-false-fresh.md#still-open) withheld `fresh` after a revocation, and was taken out because nothing could ever end that.

**The rule.** What was missing is a way for the operator to end it: `repair --accept-loss`. With that, a witness can withhold whenever it has evidence of a loss.
Calls are answered and commits settle as before. Only `fresh` is false, and `status` says why.

| Option | Outcome |
|---|---|
| A note in each restored station's store, which the operator clears | Not built. It needs a command on every station, and a restored founder that meets its real fleet would still wait for one |
| A flag in the witnesses' past, kept while all answers have it | Unsound by itself. A station that has yet to catch up has no flag, and passes for one that is rid of it. A mutant of the simulator shows this |
| **That flag, in a new term** | Chosen. Only answers of the latest term count, as for retired witnesses. The real fleet is at least one term ahead of a founder's backup, so meeting it ends the doubt |
| Also withholding when most witnesses, but not all stations, know their disks to be old | Left out at first, and [added later](#two-choices-that-were-reversed) |

An only station that knows its store to be a copy also marks its answers as stale. Restored stations give no new shared tag, as the name may be taken.

**Cost.** Whoever restores all stations, or copies the folder of an only station, runs one more command to get `fresh` back. To revoke a lost majority is no longer enough.
A folder that is moved on its machine, with no reboot, still has its restart marker and costs nothing. An experiment with a copy of an only station puts
the original in doubt if the copy went further, as the two share that marker.

### Two choices that were reversed

The first version of this entry listed two more cases among the limits, and said itself that to refuse was possible in both. A second reader took the safer side.

| Case | The reason to say `fresh` | Why it doesn't hold |
|---|---|---|
| The last witness with a root is retired while down, and the others have rebooted, perhaps on old disks | To retire it is already the operator's word | `status` itself suggests that command, and doesn't say that a root may go with it. A retired station may also still be started, and syncs are then fresh with nothing lost. The fleet has stopped anyway, so one more command costs little |
| Most witnesses know their disks to be old or empty, and another station has kept its own | A wiped station would wait for an operator | It doesn't: it refills itself, and commits settle. Only `fresh` and new shared names wait, and only after two of three disks, or four of six, are lost at once |

**A wrong guess:** that any witness retired unheard from a set that isn't covered is a loss. That is the simpler rule, but it also withholds when a sixth station joins
and two dead witnesses of five are retired, which is how a site is replaced. Three then remember, and one of them was in any majority. So it takes one that can't prove its disk, while too few can.

When only most are restored, the rest know of no loss and hold no hearings. Three things follow:

- A ping says that its sender withholds. A witness then holds a hearing, and any other station says so in `status`.
- A witness that is still catching up can raise the loss again just after it was accepted. So `--accept-loss` goes on accepting until most witnesses have caught up and are rid of it.
  Noting in the past which lives the loss was about would also do, but needs another stored field.
- A witness that withholds for old disks has no vote on a new name, as the station that asks may not know. That also closed a gap: after all were restored, a station without a vote gave new names.

**Cost.** If one of the root's majority has kept its disk, nothing was lost, and the operator is asked all the same: the stations can't tell that no other root was fresh without that one.
To move most witnesses to new machines in one go needs the command too. One at a time needs none.

## Six witnesses

**The problem.** A witness that is resumed from a snapshot of its memory believes that it has forgotten nothing. Two majorities of five may share only that one.
Four of five would share two, but stop with two stations down. Four of six do both.

Our first guess was that a sixth witness is enough, as a majority of six is four. It is not. Each row is a mutant that the simulator catches.

| Without | A stale root is fresh when |
|---|---|
| Hearing four that remember, and not three | A witness with an old disk catches up from the snapshot and two that missed the root |
| Counting three that are retired unheard as a loss, and not four | The snapshot is the only one left of the root's majority |
| Six witnesses hearing four of an earlier five | The snapshot is from before the change, and makes a majority of five with two that missed it |

**Sites.** Five and six witnesses can both lose two. So the sixth is the oldest station whose site doesn't have just two of the first five.

| Stations by site | Witnesses | Outlasts |
|---|---|---|
| One site, or none named | 6 | Any two stations |
| 2, 2, 2, or more in each | 2, 2, 2 | Any two stations, or any site |
| 3, 2, 1 | 2, 2, 1, as before | The same. A sixth would put three in one site |
| 4, 1, 1 | 1, 1, 1, as before | Any site |
| 4, 2 | 4, 2 | Any two stations, or the smaller site |
| 3, 3 | 3, 2, as before | Any two stations, or the second site. With six, neither site could be lost |

We chose the site over the snapshot where they conflict, as sites fail far more often than machines are resumed with their memory and their clocks.

**Cost.** A vote waits for the fourth ballot of six, and not the third of five. That was not timed.
And if a sixth station joins while two of five witnesses are down, calls go on but are not fresh until one of those returns, or both are retired. That can't be avoided:

1. F joins while D and E are cut off, and A, B, C and F call a root fresh. A is then resumed from before the join, beside D and E.
2. Nobody joins. A is paused at that moment, and goes on beside D and E.

A, D and E are a fleet of five with two down in both, and must say `fresh` in the second. So the root of the first can't have been fresh. Retire lost stations before their successors join.

## Shared tags

**The problem.** A boat that reached too few witnesses believed a hostile station's tag. [The account](bugs/a-hostile-station-moves-a-shared-tag.md#still-open) argued that an honest station sends the same bytes.
That was true only because a tag had one signature, and we took the tags that exist for a reason to keep it so. But witnesses can sign for those too, at any time.

**The fix.** Each witness endorses the tags that it holds, until most have. Endorsements are entries, so they travel as tags do, and one honest station can prove a tag.
A boat uses a new tag only with most witnesses' endorsements, or their answers. They also end an even split, as the root that was confirmed has a majority of them.

| Option | Outcome |
|---|---|
| Hide a tag until most witnesses answer | Tried before. No tag can be read with two of three stations down, or behind a gateway |
| A second signature, from a station that has checked with most witnesses | Not built. It is smaller, but each signer needs a round of calls, and a deletion would have an honest station sign a false root |
| **Endorsements** | Chosen. A witness signs only for what it holds |

**Cost.** Two to six more entries for a tag, of about 500 bytes each, and one more exchange with the witnesses in `tag --share`. A boat that had never got the witnesses' answer on a tag can't read it until its next call.

## Backups that were taken in turn

Their head may have segments and commits that are in no backup, and a boat that called was moved to it. [We had thought](bugs/backups-taken-in-turn.md#still-open) that to refuse calls would also stop them
whenever three custodians are down. But stations now know when all of them were restored. Only then do they hold back results, until one of them has found every segment of the heads.
Commits are still taken over meanwhile. `--accept-loss` ends that too, or one segment that is lost for good would stop the whole fleet.

## What no rule can close
A member that calls with a later root now [shows up two more of these](bugs/forgotten-root-goes-unnoticed.md).

### Whole machines that go back
`…AFounderWhoseWholeMachineIsRestoredTakesItselfForAlone`, `…StationsWhoseWholeMachinesAreRestoredTakeThemselvesForTheFleet`

1. A founder is alone, and an image of its machine is taken. Others join, and settle a fresh root. They are cut off, and the founder's machine is booted from the image.
2. The founder is alone, and loses power at the moment of that image. It is booted at the same later time.

Every block of the machine is the same, and nobody calls. `fresh` is false in the first. To refuse in both would stop every only station at each reboot until its operator speaks,
who would learn to do so without looking. The same holds for an earlier fleet of any size.

**The default.** Whatever differs is used: a store that is a copy, the restart marker, the spare roster, and the roster of any member that calls.

### A root whose holders all go back block by block
`…RollingBackTheDisksOfAllThatHaveARootMakesAStaleOneFresh`

1. C is cut off, and A and B call a root fresh. Their disks go back in place, they reboot, and C returns.
2. No root is settled while C is cut off. A power cut reboots A and B, and C returns.

All three are the same in both, and the root of the first is on no station. To refuse in both would make every power cut wait for an operator.
The same holds if A's disk is known to be new and only B's went back unnoticed: the second run is then a power cut that costs one disk, after which a station is promised to refill itself.

**The default.** Nothing is fresh until every station has been heard. If most witnesses can tell that their disks are old or empty, it takes `--accept-loss`.

### A snapshot among five witnesses or fewer
`…AWitnessResumedWithItsMemoryPassesForCurrent`. [The two runs](bugs/witness-from-a-snapshot-says-fresh.md) are a snapshot and a pause, with as many others down as the fleet must outlast.
To refuse in both is to give up `fresh` with one of three or two of five down. The same runs, with two snapshots, hold for six.

**The default.** A fleet gets six witnesses as soon as its sites allow. A jump of the clock, or another witness's memory, gives a snapshot away.

### A head that can't be read
`…BackupsThatWereTakenInTurnHaveAHeadThatCannotBeRead`

1. The commits that the head lacks are gone.
2. They are on a boat at sea, which will bring them.

The stations are the same in both. To go back by themselves is right in the first. In the second it gives up a root that was returned as settled, and that would have been whole again.

**The default.** Queries exit 3, no boat is moved to that root, nothing is fresh, and `status` names `repair --back-to`. If whole machines went back, the stations can't tell that from a power cut, and boats are moved.

### A hostile station that misleads witnesses
`…WitnessesThatAreEvenlySplitOverATagNeverAgree`. It remains for a tag that neither half has most endorsements for: one that was split before witnesses signed for tags, or whose sharing never ended.
[The two runs](bugs/a-hostile-station-moves-a-shared-tag.md#attempts-to-break-it) differ only in which station is hostile.

With three or five witnesses, two majorities may share only the hostile one:

1. A and hostile H confirm a tag while B is away. H tells B another root, and the two endorse that.
2. B and H confirm that other root while A is away.

A boat that reaches B and H hears the same in both. To refuse in both would make no tag readable with one witness down.

**The default.** No boat takes a root that most witnesses have not vouched for. Among four or six, two majorities share an honest witness. Revoking the hostile station ends a split.

## How it was checked
Each seed of the simulator ends with one of seven losses, and snapshots and changes between five and six witnesses are among its faults. Nine mutants each take out one guard.

`make sim SEEDS=2000` found no violation. Nor did the checker, in seeds 1 to 4 of a campaign, two runs of `amnesia`, and one of `two-down` and `site-down`, all with six witnesses.
The simulator has no check of the heads after a restore, and no tags: `test/e2e/restore` and the directory's tests cover those.

One of the first hundred seeds failed, by the simulator's own fault. Its operator accepted a loss at a witness that had yet to catch up, and so to learn of it. A real station waits for that, and so the simulator's does.

## Tests that changed
[changed-tests.md](changed-tests.md#the-fault-tests-of-six-witnesses-losses-and-the-new-edits-by-a-second-reader) has a second reader's verdicts, and the tests of the two reversed choices.

| Test | Now |
|---|---|
| `…AFounderThatIsRestoredOnAnotherMachineTakesItselfForAlone`, `…ACommandThatHasAnotherPlaceMissesTheSpareRoster` | `TestRestoredFounderCallsNothingFreshByItself`. Such a command still lacks the spare roster, but knows its store to be a copy |
| `…StationsThatAreRestoredOnOtherMachinesTakeThemselvesForTheFleet` | `TestRestoredFleet` |
| `…GivingUpTheLastWitnessThatHasARootMakesAStaleOneFresh` | `TestRevokingTheLastWitnessThatHasARoot` |
| `…ABoatThatReachesTooFewWitnessesBelievesAHostileStationsTag` | `TestABoatThatReachesOneWitness` |
| `TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet`, `TestAnExperimentWithACopyLeavesALoneFounderAsItWas`, and the last scenario in `witnesses-change` | They demand that nothing is fresh until the loss is accepted, and that it is then |
| `TestATagOfARootThatARestoreHasLostIsLateAndNotShared` | It accepts the loss before it shares a new name |
| The two tests in `test/attack/restored_test.go` | They accept the loss after the restore |
| `TestABoatAsksAgainAboutATagIfTheWitnessesWereTooSlow` | It looks for the false entry in the boat's store, as `Tags` hides it |
| `TestOfManyThatShareOneNameAtOnceJustOneGetsIt` | A boat may be sent endorsements, and still no votes |
| `TestWitnessesOutliveAnyOneSite` | It expects six where sites allow, and also checks two sites |
| The two tests of feeds in `test/e2e/station` | They have eight stations, so that two are still no witnesses |
| The checker's `amnesia` | A bare majority is four of six |
| `…ALossCostsMoreThanItsTargets/a_lost_builder` | With six witnesses its seeds missed the bug, which 5 of 864 others show. It searches those and seven times as many |
| `TestAFounderThatTakesItselfForAloneGivesABoatOfProtocol2NoResult` | Gone with that protocol. `TestABoatDoesNotBelieveAFounderThatTakesItselfForAlone` has the scenario, and the handshake refuses such a boat |
| `TestTheOnlyStationTellsABoatOfProtocol2WithAnOlderRosterThatItsRootIsFresh` | The same, by an ordinary `sync` |
