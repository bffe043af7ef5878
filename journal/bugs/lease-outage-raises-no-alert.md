# A primary without its lease showed no problem

**Found by** an independent test of 0.4.0.

**Symptom.** It refused every call, without a critical alert or a problem in `status`. So did a fenced one.

**Cause.** No metric or report had either state.

**Fix.** The gauges `lease_missing` and `fenced`, a critical alert for each, and problems in `status`.

**Cost.** None.

**Test.** `FencingProblemsTest`, `alerts-test.yml`.
