# `--wkt` left out records on some edges

Covers `wkt-edges-left-out`.

**How it showed.** A record on the edge of a hole, or exactly on a slanting edge, did not match.

**Cause.** The library counts a hole's edge as part of the hole, and works in floating point.

**Fix.** A point within 1e-12 degrees of any edge, and within that edge's bounds, is inside. No key or selector changes.

**Test.** `TestEveryEdgeOfAPolygonIsInside` in `internal/index`.

**Cost.** A second pass over the edges, for points within a polygon's bounds and outside it.

## Attempts to break it
1,200 random polygons, with holes, parts and crossings, selected the same points of a grid as a check in exact fractions. Malformed text was refused.
