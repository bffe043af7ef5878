# Cron and repeating intervals

## Problem

cron-utils 9.2.1 parsed `30W` and threw in February, fired `15,L` only on the 15th and `NOV-FEB` only in November. Repeating
intervals added their period to the previous firing, so a monthly cycle stayed on the 28th, and one whose start had passed kept
the deployment's time of day.

## Cron

| Option | Result |
| --- | --- |
| Refuse the forms that the library misreads | Needs a second parser to recognise them, and stored timers with those forms stay wrong |
| Spring's `CronExpression`, which Camunda's documentation cites | Brings in spring-context and spring-core for one class. Not tried |
| A parser of about 250 lines that tests each day | Chosen |

To keep stored timers working, both implementations got every item of up to three tokens out of 22, in five fields. Of the items that the library accepts, 1,002 gave the same first 30 times. Those that differed were the misread lists and wrapping
ranges, `?` inside a list, and Sunday as 7 at the start of a range or step. Those refused now are malformed, such as `1W5`,
`/2/` and `+5`, or ambiguous, such as a bare `L` as day of week. The comparison also showed that the library accepts several
expressions joined by `||`, which the first version of the parser lacked.

## Intervals

Camunda's documentation says that a cycle with a past start continues "from that point on", and ISO 8601 counts from the start.
The immediate first firing stays, and the later ones follow the start, because that is what the written time of day asks for.

Moving a drifted timer to its next occurrence would fire a monthly one on 28 and again on 31 March. A firing that is off the
grid therefore counts as its nearest occurrence. A monthly cycle without a start stores its creation time as the start in its
text, so no record changed.
