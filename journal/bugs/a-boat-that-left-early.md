# A boat that left its station early
`TestAStationIsGivenTimeToHearALongListOfRuns` failed once, in a raced `make test` of `fc86e848` on a busy machine. The boat should have waited seven seconds for its station.
The whole test took 2.4 s, and the call ended well, so it had gone to another.

The wait for a list of runs can't end that soon. A process that stalls for a second would make the station seem silent, and a connection that failed would move the call too. We have no evidence for either.
Without the race detector, 180 runs passed, 60 at a time on four cores. The test is unchanged, and nothing is fixed.
