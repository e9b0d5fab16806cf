# A swap ends exports of a kept area

**Found by** a test of boats and links.

**How it showed.** Another boat's correction moved a record into a kept area, which could then not be exported at sea.

**Cause.** The record came without the credit of its data set.

**Fix.** A swap brings the other boat's notes of those credits, up to 1 MiB. They can't be checked, so they count only
while the commits are out of reach, and the next sync replaces them. A boat that lies can thus misstate such a credit
until then. Only carrying the commit would have hidden all its writer's later work. If neither boat has the credit, the
export still exits 3.

The notes first went only with the records' prior states, which need both boats to stand on one root. They now go with
every swap and file. At first the sender looked up all its pending edits for that, and a trial found that a swap of one put then
took 5 s beside 200,000 others, and could time out. It now looks up only the records that the parcel's own commits patch, and at most 4,096.
A larger correction between two roots can still bring a data set into a kept area without its credit.

**Tests.** `TestASwapBringsTheCreditsOfARecordThatItMovesIntoAKeptArea`, `TestASwapBetweenTwoRootsBringsTheCreditsOfAMovedRecord`.
