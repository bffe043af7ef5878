# An inexact result keeps 34 digits because of a property that the expression does not read

**Open.** Found by an independent test.

**Symptom.** `=order.total / 3` has 34 digits if `order` also has an id of 19 digits, and otherwise a double's.

**Cause.** An object converts all its entries at the first access, and each converted number counts as an operand.

**Not built.** Counting a number only when it is the value of a sub-expression misses `sum(orders.total)` and `get entries`, which read it inside the library.
Those results would lose digits, which is worse than keeping too many. Converting each entry on its own access would be exact, but the library needs a static map inside a filter.

**Test.** `InexactResultTest.longNumberInAnUnreadPropertyKeepsNoDigits` is expected to fail.
