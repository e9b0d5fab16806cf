# Short answers, and the page's atlas

*This was written during [a trial](trials/faster-calls.md), whose page says which of these fixes are in the product.*

Three entries of the known issues were called chosen behaviour, but gave a wrong result under the defaults. A fourth
was found by importing with `5e6d719c`, and searching with this build.

## The page's atlas
The page learned of another atlas at its address from a poll, every two seconds. A faster poll, or a check before each
save, would only narrow that gap. So the peer decides: each answer names its atlas, the page sends back the first name
that it saw, and a request that names another is refused before any handler runs. That covers reads, imports and every
other write too. The draft stays with its own atlas. `TestAnotherAtlasIsRefused` and `web/test/tabs.test.js` check it.

## Areas and datums
The product has this for polygons and OGC, [with some changes](bugs/area-misses-other-datums.md).

OGC gave a feature a shifted geometry, but selected it by its stored numbers. So a GIS could get a point outside its box,
and miss one inside.

| Option | Outcome |
|---|---|
| Shift in the index | Its keys are frozen, as roots keep their hashes |
| Refuse an area that has such a record near its edge | To find that record takes the same margin as to answer rightly |
| Widen every box | Each plain query and port call would read more, and a box that is kept already would fail at sea |
| **Read a margin, and compare shifted positions** | Chosen for polygons, OGC and the page, and for a box with `_bbox=WGS84` |

The margin is 0.01° of a great circle. `TestMarginHoldsEveryShift` tries 70,000 positions, most of them by a pole or the
antimeridian. A kept box holds its margin, or a GIS could not show that very box at sea. One that is kept without it gains
it at its next refresh. Until then OGC and polygons are out of reach near its edge, and the page shows the plain box and
says what that may lack. By arithmetic, the margin adds 1.6% to the area of 2,54,6,57. Its bytes were not measured.

Two limits remain.

- **A plain `--bbox`.** Its promise to scripts is that `decimalLongitude` and `decimalLatitude` are compared as plain
  numbers. A record at 34.999°N on the Tokyo datum lies at 35.002°N on WGS 84. For a box that starts at 35°N, that promise
  leaves it out and the map takes it in, so no answer meets both. The promise stands, and the warning names the other way.
- **A datum whose shift is not known.** Two records that both say "as on the harbour chart" have the same bytes and
  may lie in different places. A real datum that is not among the fourteen is treated alike, though a row in the table
  would mend that. That needs a new protocol, as stations and boats must agree on what a polygon selects. To refuse would let one such word make an area unsearchable.

## A taxon in no classification
Take an atlas with no classification, and two records, named Aus and Bus cus. If Aus is a genus, the whole answer to
`--taxon Aus` is the first. If it is the phylum of Bus, it is both. The atlas has the same bytes either way, so no rule
answers both. To refuse the second is to refuse the first, and with it every search by taxon in an atlas that has no
classification. A species is no safer, as it may have synonyms. But scripts are promised just those answers: the name
itself, the species of a genus, and any rank that a record names. A classification only adds to them.

So the answer stands, and every interface says that it is of an unclassified name. `keep`, `diff`, `pending` and OGC's
features had not, nor had `flaws` and `credits` over HTTP. Neither had a boat that lacked that part of a classification. It
fetches the name's entry if a link is up, and waits two seconds for it at most. That costs a cold search by taxon one
more lookup, which was not timed.

## Events of older imports
`5e6d719c` imported a haul under a station under a cruise under a programme, and a record of the station itself. This build
then found both records by the station, one by the cruise and none by the programme. Only the empty answer had a warning.

That import stored each record's event and its parent, and nothing of the table of events. Two tables that put the station
under different cruises leave the haul's record the same, so no migration can tell them apart.

| Option | Outcome |
|---|---|
| Follow links in other records | Only events that have records of their own show a link, and most stations have none. To refuse where one does was [tried, and undone](bugs/event-misses-older-imports.md) |
| Refuse while any older record has a parent event | One whose parent is the top event looks the same, and its answers are whole. Every search by event would be refused |
| Have a plain import of the same file add the field | Scripts are promised that the same file again changes no record. See [the upgrade](bugs/upgrading-to-folder-7.md) |
| **Add it by `import --update` of the ids alone** | Chosen as the upgrade step. The former one, `--replace`, undid edits |
