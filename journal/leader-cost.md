# A partition leader's work per message

## Problem

Three nodes spent 206 to 262 us and allocated 59 KB per `shipment` message. On one node at 15,000 messages/s, the leader's part (engine, overlay,
compression and effects) was 57 of 124 us and 34.5 of 50 KB. No method had more than 3% of it.

`LeaderBenchmark` runs that part alone, with the real `PartitionHost` and stand-ins for Raft and the store. It allocates within 3% of the node.

## Changes

Bytes allocated per message, from `LeaderBenchmark 150 40` and its allocation profile. Records and mutations are unchanged, byte for byte.

| Change | Saved bytes |
| --- | --- |
| Values are decoded from their own array, and compressed into a reused one | 3,000 |
| An instance, its variables and the channels are written directly to the mailbox's array | 1,400 |
| `DetailsSummary`: an element's details are parsed only if they have the field that a step tests | 1,500 |
| Two legacy protobuf maps became repeated fields. An empty map field allocates on each access | 900 |
| No variable table for a scope without variables | 600 |
| `SmallMap`, collections that are created on first use, and loops by index | 3,300 |

**Iterators and lambdas are not free here.** With [trap limits of 0](jit-and-failover.md), C2 keeps the slow path of each call through an interface, so an
iterator escapes. It allocates each capturing lambda through JNI, in about 130 ns, and `Arrays.copyOf` of a typed array by reflection. Code that every
message runs therefore loops by index, and passes small records instead of capturing lambdas.
