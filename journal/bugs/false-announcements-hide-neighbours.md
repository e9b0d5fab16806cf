# A stranger's announcements hid a boat's neighbours

**How it showed.** A stranger on the LAN answered mDNS queries with made-up ids, and a port that said nothing. Two boats there never swapped. Boats that had been met before were forgotten too, and with them a last copy at sea.

**Cause.** Claims were believed until they were used. The first 256 ended the listening, the first for an id hid the true one, any 16 took all places among the boats met, and those were then tried in turn, for 10 s each.

**Fix.** A peer listens for the whole second, notes 32 claims at most of each address, and dials a share from each at once. Only a member that answers is a neighbour, at the address where it answered.

**Test.** `TestAStrangersAnnouncementsHideNoNeighbour` in `internal/link`.

**Cost.** A search takes 2 s more while any claim is silent, and connects to every member that it finds. Of more than 32 peers on one machine, some are missed in each search.

## What is left
A stranger who forges the true boat's source address, or thousands of others, can still crowd it out. That is the power to jam the LAN, which no signature would take away. It costs time, and no answer is wrong.
100,000 damaged queries, and 300 of 10,000 questions each, crashed nothing, and took a boat from 56 to 89 MB.

## Attempts to break it
Three boats on one network without a station, of this build, `3d70ca8` and `d609c87`, each had all three commits after 40 s.
