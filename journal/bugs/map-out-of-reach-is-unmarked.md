# A map that was out of reach was not marked

**Found by** the tests of the page.

**How it showed.** At sea, zooming out of a search that was not kept left a nearly empty map under the whole count.

**Cause.** When the detail could not be read, that of the last view stayed.

**Fix.** The map falls back to the overview of the whole search, and says that it is coarse. It also says when it is loading, and asks again in port.

**Test.** `web/test/link.test.js`.
