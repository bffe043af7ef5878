# Text identity

## Problem

`substring("a😀", 1, 2)` gives a string with half of a surrogate pair. A transaction cached mailboxes by `String`, and
storage keys encoded that half as `?`. The instance's mailbox was then loaded twice, under `a\ud83d` and under `a?`, and the
second copy overwrote the first. Acknowledged creations and completions were lost.

## Options

| Option | Outcome |
| --- | --- |
| Encode surrogates without loss (WTF-8) | Not built. Protobuf strings, and so every command between slots and every gRPC client, cannot carry them. No client could publish to such a key. |
| Replace them with `?` or U+FFFD on entry | Not built. Different keys would still become equal, now by design. |
| Make `substring` count code points | Not built. Results would differ from Zeebe's, and JSON escapes would remain. |
| Refuse them in names, keys and ids; keep them in values | Chosen. Stored keys are unchanged, so old data is found as before. |

`KeyBuilder` also throws on such text, so that a missed entry point fails a step instead of overwriting a record.

## The other lossy decodings

Following each API down to the key gave more of the kind:

- gRPC decodes every non-ASCII byte of a header as U+FFFD, so two idempotency keys could share a result. They must now be ASCII.
- The JVM does the same with command-line arguments in the C locale. The launcher sets a UTF-8 locale, and U+FFFD is refused.

- The direct FEEL evaluator and dotted mappings wrote such strings with `?`, while the interpreter kept them.
- A job type or message name from an expression could have 32,768 characters, although no client can send more than 1,024 bytes.

## Wrong guesses

The property test first created instances with the Java client, and found no incident. That client parses and rewrites
a JSON string of variables, and replaces the surrogate itself. The test now uses plain HTTP for them.

Variable names seemed to need a check too, since a large variable has its name in its key. A planted defect in that check
failed no test: Jackson already refuses an unpaired surrogate in a property's name. The check was removed.
