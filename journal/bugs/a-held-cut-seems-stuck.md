# A cut that waits for copies seems stuck, and repeated calls crowd out new ones

**Found by** the steady load on 100 real stations, in the first run with [a valve that counts edits](../cutting-a-burst.md#under-load).

**How it showed.** 25 s after a root, large calls were told that they were getting nowhere, and about 240 were offered again at other stations. Later epochs had 57 to 65 offers, of which as few as 14 were new.
Nothing was lost or wrong, but the fleet settled 35 calls a minute.

**Cause.** There were two. A station said that it was copying only once it lagged by 30 s, which had been long before any cut was held. And only an inherited epoch took the queued calls that repeated its runs.
The others stayed in the queue, and their edits counted towards a later epoch's limit.

**Fix.** Stations say so from a lag of 3 s, and every large epoch takes its repeats.

**Test.** The sequencer's scenario `repeats`. The first cause has none: the simulator's stations don't send that message.
