# Polygons across 180°, and the standard's `bbox` and `datetime`

## Polygons
**The problem.** `POLYGON((177 -20,-177 -20,…))` was read on the plane, so a survey box of 6° selected the other 354°. The same box written as 177 to 183 lost its
eastern half. Both exited 0.

| Option | Verdict |
|---|---|
| Take every edge the short way round | Wrong in silence for -100 to 100, which a GIS means the long way. Rings round a pole would need a rule too |
| Keep the plane, and document it | The commonest way to type a Pacific box stays wrong |
| Refuse an edge of over 180°, and wrap longitudes beyond ±180 | **Chosen.** No text has two readings, and each reading has a text |

A band of latitudes from -180 to 180 is too common to refuse. My first rule let every edge of exactly 360° pass, but a box that has been cut at the antimeridian and
left in one ring (177, 180, -180, -177) has such edges, and means them as no distance. So the edge must run along a pole, or join two edges on one meridian.

The copy of a polygon one turn away is made by adding 360 to the decimal that was typed. In floating point, 183.1 - 360 is not -176.9, and a record on that edge would be lost.

The refusal is in `Compile` and not in `compileScope`, so a kept query with such an edge is still refreshed, and can be released.

## `datetime`
**The problem.** It was turned into `from` and `to`, which go by a record's first instant. A trap set from January to March was missed by a request for February.
Requirement `/req/core/fc-time-response` asks for intersection, and that features without a time match too.

It is now the condition `_during`, which no index serves. The time index is keyed by starts, an interval has no greatest length, and undated records aren't in it.
Reading that index from its beginning up to the window's end would save only the future, and still miss the undated. An index of ends would change every root.
So `datetime` alone reads all documents until its page is full, where it used to read one window. `from` and `to` may now be given beside it, for a layer that must stay
within what a boat keeps. Letting custodians filter would remove the cost.

## `bbox`
Requirement `/req/core/fc-bbox-response` has it match features without a geometry. In one collection, every pan of a map would then scan all documents for those, and
no map would work at sea. So they are a second collection, `unplaced`, which any box matches. A client that took all records from `occurrences` must now take both.
A feature is found by its id under either, so links survive.

Tests changed with that: those that let GDAL read every layer now name one, and fixtures that had no position, and were not about that, got one. A record dated
2020-05-02 now matches an instant within that day, where a test had expected no match.

## Four departures from version 1.0.1
A reading of the requirements found four. The landing page now links to a definition in HTML (`oas-definition-1`), a `limit` of any size is the maximum (`fc-limit-response-1`),
and a box with a height that is no number, or a latitude beyond a pole, is refused (`query-param-invalid`). GDAL 3.6 clamps its own box first. A longitude beyond ±180 still wraps, as the manual has promised.

**One stays.** `sfc-md-success` has a collection's own page repeat the links that `/collections` gave it, and ours differ in `view`. That name is what keeps GDAL from reading pages
under a schema that it guessed, or one of another root, and so dropping fields in silence. It works because no two openings share one.

| Option | Why not |
|---|---|
| Name a view by its root and filter, or keep a name until it is used | Two clients then share it. One's schema lets the other's pages through, although its own request for that had failed |
| Repeat the last list's links beside new ones | A client may take its schema from one pair, and its pages from the other |
| No view in `/collections` | That is where GDAL takes its links from |
