# Forged mDNS packets hid boats, and made them flood others

Covers K69. **Found by** [the attacks on the LAN](false-announcements-hide-neighbours.md#what-is-left).

**How it showed.** 32 false answers under a boat's source address took all the places of that address. And any query, from anywhere, was answered in full at its source.

**Cause.** Answers were unsigned, and shared out by source address. The library's server answers every question of every packet.

**Fix.** A member signs the address that it answers from, and claims are shared out by token. Members pad their queries to more than the answer.
A shorter query gets an answer only from within the machine's networks, and once a second, which is enough for other programs that browse.
A nonce would also stop replays, but those can only name addresses at which members have really been.

**Tests.** `TestAStrangersAnnouncementsHideNoNeighbour`, whose stranger now also forges the boat's address, and `TestAnnounce_AmplifiesNoFlood`.

**Cost.** A query has 800 bytes. An answer takes a signature, and is about twice as long, which showed among 18 boats on one LAN.
So a search now lists who has answered, and gets one answer from each of up to 40, in place of three (`TestAnnounce_AnswersASearchOnce`). Boats of earlier protocols aren't found, and would be refused. Queries over IPv6, which no member sent, get no answer.
A stranger who fills the LAN or a socket's buffer still hides every boat.
