# Builds of different ages

## The problem

Nothing had a version that was ever raised. A review of `f704318`, whose runs these are not, found three silent losses:

- With one new station among `a1ae6b8` ones, `sync` exited 0 and 25,000 edits vanished. A field had been renamed, and read as "no rows".
- Upgrading across `6495e7a` dropped boats' tags, and new ones didn't hold.
- An older build called a sound folder damaged, and one query by it left a kept area unreadable for both.

The second had three causes. Old tags had no id, so all were claimed under the empty one. The stations' old claims had other field
names, and read as claims of nothing. And the boat's note of its last claim no longer decoded, which it took to mean that no claim was due.
[docs/upgrading.md](../docs/upgrading.md) has the design that came of this.

## Decisions

**The folder's version is in `identity`.** A `VERSION` file would be the usual thing, but builds that already exist would not look
at it. An unknown kind of record stops the store from opening, but only if it lies after the checkpoint. Every build reads `identity` before it
touches anything else, and refuses one that it can't parse. The cost is that the file with the peer's key is rewritten, by an atomic rename.

**Versions travel in the certificate.** ALPN alone can agree on a number, but when it fails neither end learns the other's, so no
message can say which to upgrade. A first message on each connection would cost a round trip, or let a request overtake it. A certificate's
extension costs neither, and is authenticated. ALPN's name changed once, which is what shuts out the builds that exist. The price: boats of `f704318`
must be upgraded before they sync again. They could not be let in, since `a1ae6b8` calls itself `tidewater/1` too.

**Stations have a number of their own.** Their calls change often, and supporting two shapes of a round at once is not worth it.
A station of another shore version counts as down, which the shore already handles.

**Decoding checks the fields.** The CBOR library can refuse unknown fields, but has no notion of a required one, and it pads a short hash with zeros.
Encoding the result again and comparing lengths would find most missing fields, but would copy every message and could not name the field.
So `wire.Unmarshal` walks the bytes once more beside the type, skipping over strings.

**Golden files are made from the source.** A list of sample messages would miss the one that is new. Messages on streams are not
registered anywhere, so the test type-checks the source and starts from the calls that decode. Run on `a1ae6b8` and on `42b709d`, the same
scan showed that tags and claims are the only notes that changed their shape, and so all that an upgrade from version 0 must rewrite.

## What was checked

Real builds of `f704318`, `42b709d` (the parent of `6495e7a`) and `a1ae6b8`, each against this one, with three stations and two boats:

| Trial | Result, the same for all three |
|---|---|
| 13 commands of the old build, `serve`, `init` and `join` among them, on a boat's and a station's new folder | All fail. Every file has the same SHA-256 afterwards, and none is added |
| An old boat's `sync` and `join` at new stations | Exit 3; the commit stays pending, and the stations' head doesn't move |
| A new boat's `sync` and `join` at old stations | Exit 1, with "upgrade tidewater there" |
| A command of one build at a serving peer of the other | Exit 1 |
| One new station among old ones, and a `sync` of 25,000 edits | All 25,000 settle on the old two. After the rest are upgraded, `verify --commits` passes |

## What went wrong on the way

- Strict decoding made one attack test hang, and would have weakened others in silence: their hand-written messages left fields
  out, and so no longer reached the handlers that they were meant to try. They are complete now, and the mangled requests fail their test if one isn't decoded.
- The first golden folders had all their pending commits in the journal and no saved index, so they pinned neither runs nor the index's files.

## Open

- No second protocol exists yet, so nothing tests that a real change keeps old boats working. The upgrade test's later build differs only in its numbers.
- A later kind of edit would have to be kept from boats whose protocol lacks it, in swaps and in the runs that they fetch.
