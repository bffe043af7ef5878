# Review of the use of RocksDB, Netty, gRPC and the file system

## Problem

The simulator replaces these libraries, so it cannot find a wrong assumption about them. The state store's own
write buffers also took over guarantees that RocksDB's memtables gave before. This is a reading of the code, not a test.
The sources were the descriptions of RocksDB's ingestion options, the bytecode of its Java binding and the change that
added its handle list. The other rows rest on general knowledge of the libraries and were not looked up again.

## Mismatches

| Finding | Effect | Fix |
| --- | --- | --- |
| `RocksDB.createColumnFamily` appends to an `ArrayList` without a lock, and groups create their stores on a pool | Two creations at once, as at a resize, could throw or leave a null that fails `close` | Creation is synchronized. No test: the window is a few instructions after a synced manifest write. |
| `HttpObjectAggregator` bounds one body, not their sum, and runs before the token check | Unfinished uploads of 8 MiB each could exhaust the direct memory that the connections between nodes also use | `BodyLimiter` refuses large bodies beyond 64 MiB in total (`BodyLimiterTest`) |

## Left open

- gRPC bounds one message (16 MiB) and the calls of one connection, but not the sum of partly received messages. A
  bound needs a stream tracer on every call. With security on, only a client with a token can send such messages.
- The binding's list keeps a small closed handle for each dropped column family until the node stops.
- `SendQueue` does not flush its `CodedOutputStream`. For a `ByteBuffer` that only leaves the position unchanged, and
  the code does not use that position.

## Read without a finding

| Concern | Why it holds |
| --- | --- |
| The applied index is atomic with its state | One `write` goes to one buffer under the store's monitor, and a buffer becomes one ingested file |
| Files hold a prefix of the writes | One thread ingests in order, and runs nothing after a failure |
| Flush before log truncation | `flush` waits behind all earlier ingestions, and `getFlushed` reads only the tables |
| Range deletions | A deletion marks the buffer's own records, and later records override it. In the file both have one sequence number, so the range removes only older files' keys. |
| Reads during a flush | A read repeats if a buffer froze meanwhile, so it never mixes copied records with newer tables |
| Snapshots | The table snapshot is a task between two ingestions, and `snapshot_consistency` hides later files |
| Memory | Writers wait at the budget. It can be exceeded by one write, and pages are reused, never returned. |
| Use after close | Every native call holds the read lock and checks the state. A buffer's pages are released only after readers can no longer reach it. |
| A second link after a crash | The temporary table is unlinked, never truncated |
| Log and directories | Files are synced before their rename, and directories after it. A failed fsync is never retried. Short reads and writes are repeated. |
| gRPC calls are not thread-safe | Replies run on the I/O thread that runs the call's listener, so `isReady` and `onReady` cannot race |
| Netty buffers | Decoded envelopes copy their bytes, frame lengths are checked before use, and send queues are bounded |
