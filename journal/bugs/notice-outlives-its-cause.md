# A notice outlived its cause

**Found by** the tests of the page.

**How it showed.** "No station is in reach" stayed in port. A revoked boat was told "until pending the command line's --edits".

**Cause.** Nothing watched for the end of a cause, and `wording.js` knew flags but not commands with a flag.

**Fix.** When the peer or a station is back, a failed search is asked again, and the notice of silence goes. A message that also tells what was left undone stays, in the past tense. `pending --edits` is named by its button.

**Test.** `web/test/link.test.js`.
