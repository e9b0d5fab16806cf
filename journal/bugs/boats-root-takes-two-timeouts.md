# One silent station kept another from reading a boat's root

**Reproduction:** `boats-root-takes-two-timeouts`.

**How it showed.** With one station of six paused, `query --root` of a root that only a boat in port had exited 3 after twice its timeout. It said that no peer in reach had the commits.

**Cause.** Three searches each waited for the silent station before they took a boat's answer: 5 s for the root, up to 8 s for the commits' descriptions, and 4.5 s for their chunks.
The first counted as a success even when the timeout had ended it.

**Fix.** Once a boat has named a pending root by its whole hash, and half the stations have answered, the rest have a quarter of the timeout, which is charged to it.
The search for that root's commits (`fetch.OnABoatsWord`) gives a silent station an eighth of the timeout at each step. The root's hash is checked against the commits, as before.
The search for a settled root keeps its times.

**Test.** `TestASilentStationLeavesTimeToAskABoatForItsRoot` in `internal/exchange`.

**Cost.** With a short timeout, a lying boat can be heard before a slow station. The command then fails; it gives no wrong answer.
`locate`, `runs` and `walk` each have a new field, by which a boat or reader passes its timeout and the mark to its station. They are not sent to a peer of protocol 2.

**By a prefix.** That search still waited 5 s for every station, so with a shorter timeout a reader exited 3, and a station overran. Now it too gives the rest a quarter of the timeout,
once half the stations have answered and a root is found. Test: `TestASearchByPrefixPassesOverASilentStation`.
The cost is that with a timeout under 20 s, a second root with that prefix is missed sooner if only a slow station's boats know it. That was so already for one that is
slower than 5 s, for a boat at sea, and whenever the peer knows one such root itself. The answer names the root that was read.

**An attempt to break that** succeeded. Given four digits, a search took one of two roots with exit 0, where it had heard a station that was a few seconds slow, and called the prefix ambiguous.
Now only 8 digits or more end a search early (`TestASearchByAShortPrefixHearsASlowStation`). A shorter prefix waits 5 s for a silent station, as it did, so a shorter timeout may end in exit 3.
The first test had also been given eight tries, and a station that was silent for only 3.5 s. It now has one try, and a station that never answers.

The reproduction also pauses the boat's own station in most runs. The boat is then out of reach, and that call rightly exits 3, at its timeout.

## Attempts to break it
The shorter waits were read for a way in which a boat's word could pass unchecked, and none was found: a root that only a boat names is still hashed from its commits, and its bases need a station's word.
`TestALieAboutARootGivesNoWrongAnswer` passes. No lying boat was raced against a slow station.
