# A station that was behind its link dropped what had arrived when the link broke

**Found by** CI. `TestATransferGoesOnAfterARestart/one_block_up` failed with "700864 bytes in 9 connections, and 594656 in one".

**How it showed.** The excess is one whole ration of 80 kB. With 16 copies of the test on two cores it came in 1 run of 80, and
the station then had no part on its disk after the first connection.

**Cause.** `Upload.piece` gave up as soon as its context had ended, which was meant for a check that fails. The link's end
cancels that context too, so pieces that were already in the stream's buffer were never read.

**A wrong guess.** The boat noted that an upload had begun only once it had heard the station, so after a link that carried only one
way the next process sent all again. That was not this failure, since the mark was there in all 80 runs. It is a fault all the same.

**Fix.** Only a failed check ends the reading. After a broken link the station reads to the end of what it has. The boat writes its mark
before it sends, which costs a round trip after an attempt in which nothing arrived.

**Tests.** `TestAStationKeepsAllThatArrivedBeforeTheLinkBroke`, `TestAnUploadIsMarkedAsBegunThoughTheStationIsNeverHeard`. The first test is unchanged.
