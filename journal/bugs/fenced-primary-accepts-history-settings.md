# A fenced primary acknowledged `history set`

**Found by** an independent test of 0.4.0.

**Symptom.** The promoted cluster never got the setting.

**Cause.** The request was missing from those that a fence refuses.

**Fix.** It is refused, also by a control leader without its lease. The other history operations stay, because exports finish on a fenced primary.

**Cost.** None.

**Test.** `LeaseTest.formerPrimaryRefusesHistorySettings`.
