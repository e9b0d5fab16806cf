# A retired witness with an empty disk ended the doubt

Found by the test of the shore.

**How it showed.** One of three stations was down, and the other two were then retired unheard. One came back empty, and a stale root was fresh.

**Cause.** Any answer counted as the word that was owed.

**Fix.** A station that has lost its disk [has no word to give](../one-gate.md#the-rules), and remembers that.

**Cost.** One more field in the past.

**Test.** `TestEveryHistory`, and a scenario in `losses`.
