# Old disks and retirements made a stale root fresh

Covers `admitted-false-fresh`. Its third case is [the snapshot](witness-from-a-snapshot-says-fresh.md).

**How it showed.** A root was fresh without an earlier one, after all its witnesses got old disks while another station with it was down; or after most witnesses were retired out of reach.

**Cause.** Hearing from all witnesses counted as enough, and a retired one counted as heard.

**Fix.** When too few witnesses remember, a hearing needs every station that is not retired.
And while a majority of an earlier set are retired and unheard, no ballot counts (`Past.Owed`). All other work goes on, so lost stations can be replaced as before.
Roots are fresh again once enough of them have answered, or are revoked, after which they can never bring a root back. `status` names them.
Having `retire` refuse would have needed a way to force it, and a boat with the key can't tell who is out of reach.

To retire a minority is still to give up what only it knows: the rest of a root's majority must then have kept their disks. Otherwise a power cut that destroys one witness would end freshness.

**Tests.** The quorum's scenarios "All that saved root 1 as witnesses get old disks" and "Most witnesses are retired out of reach".

**Cost.** After most witnesses have rebooted together, they answer nothing at their heads until **every** station is up or retired. Replacing a lost majority takes `revoke` as well as `retire`.

## Attempts to break it

Random scripts for the quorum's scenarios, in which stations got old or empty disks and retired themselves, made no stale root fresh while any station on the roster had the newer one.

## Still open

A and B save a fresh root. A gets an old disk, and B is retired while it is down. A and C then call a stale root fresh (`TestKnownBugRetiringTheLastWitnessThatHasARootMakesAStaleOneFresh`).
A can't tell its old disk from a reboot. So the stations see just what they do when a power cut has destroyed B, and `fresh` must then come back once B is retired.
Waiting for `revoke` too would only move the case there.
