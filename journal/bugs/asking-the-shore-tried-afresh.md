# Asking the shore, tried afresh

A tester who wrote none of it ran four stations and thirteen boats as processes. They had 70,938 published records, and a
made-up classification of 200,000 names with WoRMS's columns. Each answer was compared with `--scan`.

**What held:** records, counts and summaries by taxon, event, depth and condition, at the head and at an old root, with
pending edits, conflicts and a station killed. So did the map's count and OGC's pages. Tables with GBIF's stray quotes,
hybrids and `BOLD:` names imported whole. Neither publisher's own file was at hand.

## Searches inside a kept one
A selective `keep` held only its matches, so a polygon, a taxon or an event inside it exited 3 at sea.

| Kept | Fix | Not chosen |
|---|---|---|
| With species, an area, dates or ids | All that those select, as the manual had promised | Proving that one polygon lies in another. It would not bring back the area's other records |
| A taxon or an event | The boat lists the names that its records put under it, asks a second question with all of them, and holds those leaves too | Answering from the matches. A cod that names no family is in Gadus and not in Gadidae, so that answer would be short |
| A condition | A value, a date and a text can imply it, as a number could | |

The price of the first is that `keep --taxon Gadus --from 1900` fetches nearly the atlas, as it always had. The second costs
a question at each sync. Its answer is dropped if it has over twice the entries and 10,000 more, since a haul that every
cruise calls "1" would bring them all. Searches for what lies inside then exit 3. So do those for a genus or an event of which
no settled record is aboard, and `n>=1000` within `n>=50`, as 1000 is also a year, which a date could meet.

The first fix refused a lower-case species inside its kept genus, and a second `keep` at sea. The processes showed both.

## A new name at sea
A pending record whose name the kept part of the classification lacks made a search by taxon exit 3. To place it by its genus,
or leave it out with a note, would give a short answer with exit 0: any name may be a synonym of any other. Only the whole
classification answers rightly. So a boat keeps the whole where that is small beside its records, and `taxa keep` takes a larger one.
To keep WoRMS on every boat unasked would make a small area cost 1.5 million names.

## A relay that gets nowhere
Any rising count from the relay renewed the timeout, and a relay that only showed life used the timeout up although other
stations could answer. A boat can't bound that count without the top tree. So only statements count at first, and without one
it asks the custodians itself. They remember their answers by segment, so an honest slow search loses little. If they are out of
reach it goes back to the relay, and by then knows the number of segments. Within that number a liar looks like a slow station.

## WoRMS's missing accepted names
Its export of June 2024 has [synonyms whose accepted names it lacks](https://github.com/globalbioticinteractions/nomer/issues/179),
and one such row refused the file. Such a synonym lies under its own parent. Some of its exports
[lack parents too](https://github.com/CatalogueOfLife/data/issues/979). Those are still refused, as their species would drop out of every higher taxon.
