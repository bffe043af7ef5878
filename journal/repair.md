# Modification and migration

**Problem.** A running instance could only be cancelled. Both repairs must be atomic, and must not disturb the commands that are on their way to and from other slots.

## Refusing after the change has begun

A transaction has no savepoints. Many causes of a refusal show only halfway: a correlation key of a created scope that does not evaluate, a scope that overflows, a called instance that ends up empty.

| Option | Why not |
| --- | --- |
| Validate first, then apply | A second copy of the logic, which must simulate variables and scopes that do not exist yet. Not built |
| Apply in a scratch transaction, then again | Doubles the cost of every success, which a batch pays a million times. Not built |
| **Throw, and let `StepGuard` run the transaction again** | Chosen. It already does that for a step that fails. Only a refusal costs twice |

## Migration keeps every key

Channels, leases, the backlog and the outbox refer to an instance only by keys. So a migration rewrites indexes inside the instance and sends nothing, except for the waits that it adds or removes.
The one index outside is the event index in a timer's entry, which moves only if it differs.

Variable names are stored as indexes of the model, and a name that the model reads is never looked up in the cold record. The migration therefore copies the cold values that the target reads.
It reads the cold record only if the target reads a name that the source does not.

A channel keeps its cursors per process id. For a migration to another process:

| Option | Result |
| --- | --- |
| Close and open each subscription under the new id | The new cursor starts at the oldest buffered message, so the instance applies everything within the TTL again. A message without a TTL can fall into the gap |
| Move the subscriber and its cursor with a new slot command | The cursor is shared with the other instances of both processes, so it cannot move |
| **The instance keeps its first process id for messages and its start lock** | Chosen. One accessor, at five call sites |

## Tests

The identical model of the random tests has a padding task, so that all element and variable indexes differ. With equal indexes, a migration that translates nothing would pass.
