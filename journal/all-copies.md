# What `all_copies` counts, and how seven commits were lost

Operators and the checker wait for `all_copies` before they let another station go. In seed 31022 the checker did, lost one
station, and no peer had commits 1 to 7 of a settled writer. **`all_copies` had not told the truth.** It counted what the head's
log names, and so left out commits that were handed over but not yet settled.

## The seed
These times come from the logs of a campaign at `f704318`, which was not my own run. Placing the writer on that roster gives
stations 5, 6 and 4 as its custodians.

| Second | What happened |
|---|---|
| 24.5 | Station 1 syncs its own seven commits. Station 5 has a full disk and station 6 is hostile, so only station 4 takes a copy. That makes two disks, as promised |
| 25.4 | `old-disk` on station 1, before the round has ended. The request goes with it, and the run is in station 4's inbox alone |
| 31.8 | All six stations say `all_copies`. No log names the run, so stations 5 and 6 can't know that they lack it. Station 4's inbox is just about to offer it |
| 31.9 | The coordinator is frozen |
| 36.5 | The next coordinator settles the run. An inbox took its runs to be on two disks already, so nobody copies it |
| 38.5 | Station 4 vanishes, before the custodians have fetched the run |

The logs don't name writers, so it is inferred whose run this was, and what became of it. Station 1's lost disk had made exactly seven commits, its `sync` never
ended, station 4's inbox was due at 31.8 by its two-second steps, and `repair` on station 6 passed at 33.4, when the commits can't yet have been in the head.
Two of the seven were made with `--root`, and the record doesn't show whether those continued the writer.

I then played this on four real processes: one station down and the coordinator frozen, seven commits handed over, their
station wiped, a wait for `all_copies` on all four, and the loss of the one holder.

| Build | `all_copies` after | Records left, in three runs |
|---|---|---|
| `f704318` | 1.3 to 1.4 s | 0, 0 and 0 of 7 |
| With the fix | 8.9 to 9.0 s | 7, 7 and 7 of 7 |

Wrong guesses: that the hostile station's empty answer had passed for a receipt (it always ends with an error), that a collection
had dropped the run (the two surviving custodians never hand back their own share), and that the search never reached a boat that had it.

## The choice
| Option | Verdict |
|---|---|
| `all_copies` is false while any inbox has a run | True, but any member can leave a run that never settles, and the flag would then be false for good. Such a run would also never regain a lost copy |
| Custodians ask for the others' inboxes | Every station would have to ask every other |
| **Whoever lists a run in its inbox sees to its copies** | Chosen. It asks the custodians with `holds`, relays the run to those that lack it, and counts as whole only on their recent word. It does so before it offers a run, and every 5 s for those that stay |

That word is void after 15 s, or when the roster changes or another station restarts, which is why a ping now has the sender's life.

## The rest of the class
I read every path on which a station says that it is whole, or drops a run or a mark.

| Fault | Fix | Test |
|---|---|---|
| Runs in an inbox were not counted | Above | `TestAllCopiesWaitsForCommitsThatAreHandedOverButNotSettled`, `TestARunThatCannotSettleKeepsItsCopies` |
| An inbox settled a run that was on one station | It is copied first | `TestTheInboxSettlesNoRunThatIsOnOneStation` |
| So did a coordinator that fetched the commits of a lost root from a boat | Likewise | `TestTheCommitsOfALostRootAreOnTwoStationsOnceTheyHaveSettled` |
| One lost run kept a custodian from fetching any other | It keeps what it finds | `TestCommitsThatAreLostDoNotKeepOthersFromBeingCopied` |
| A custodian with part of a writer's commits needed the others to have that part too | Its own runs count | `TestCustodiansThatEachHoldPartOfAWritersCommitsCompleteEachOther` |
| A station that skipped a root was whole for up to five minutes without its segments | Roots are numbered, so it sees the gap, and asks for the list of roots once the head stands still | `TestAllCopiesWaitsForARootThatAStationHasSkipped` |
| With more than 25 stations, the others left out the coordinator's own share, and took its word for another head | They check its ping like any other | `TestInALargeFleetAllCopiesCountsTheCoordinatorToo` |
| A station was whole for up to a second after a read had found damage | The store's count of damage is part of the answer | `TestAllCopiesEndsAsSoonAsAReadFindsDamage` |
| The runs of a second head, after a split, were not counted | `all_copies` is false until the heads are merged | `TestAllCopiesWaitsForTheCommitsOfASecondHead` |
| If the roster changed during a collection, a station could drop what had just become its share, and not look again for a day. Nor did it fetch again what it had dropped, if it later heard of another root with the same segments | A collection that drops anything is followed by a full repair pass | `TestAStationFetchesAgainWhatItHasCollectedIfAnotherRootHasIt`, for the second |
| A list of roots that could not be had, or was asked for again meanwhile, counted as had | It stays due | None; found by reading |

I found no way to drop a run too early with an unchanged roster: a station lets one go only when all three custodians, on
the same roster, say that it is on their disks.

What `all_copies` still can't know: damage that no read has met, a shipped copy that is wrong and not yet checked, and whatever has
happened to another station since its last heartbeat.
