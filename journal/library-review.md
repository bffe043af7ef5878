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

## Second reading: Netty, gRPC and the file system

The sources were gRPC's `MessageDeframer`, Netty's `MessageAggregator` (neither necessarily of the version in use), the
bytecode of gRPC's server call listener, the `FileLock` documentation and a public analysis of fsync errors on Linux.
Other statements rest on general knowledge. Each fix has a test that fails without it.

| Finding | Effect | Fix |
| --- | --- | --- |
| Linux reports a failed writeback once, and may keep the pages cached as clean | The node stopped, but its next process would read the batch from the cache, sync nothing and acknowledge it. A later power loss would lose it. | `BatchWriter` erases the batch's header before it fails. The simulated disk does not model clean pages, so the test shows only that the batch is discarded. |
| The identity file was read without a sync | A kill during its first write, a restart and then a power loss would quarantine a disk with acknowledged data | `DiskIdentity.read` syncs the file and its directory, as log recovery does |
| gRPC reopens the flow-control window for each part of a requested message | Partly received messages had no total bound | `MessageLimiter` counts them in an `UploadBudget` |
| Small HTTP bodies were exempt from the budget | Their total grew with the connection count | They are refused at twice the budget |
| `HttpObjectAggregator` calls `read` when a read ends inside a body, even with auto-read off | A client could pipeline large bodies without limit behind a long poll | `BodyLimiter` drops those calls |

Options for the gRPC bound:

- Delaying `request` until memory is free gives back-pressure, but each waiting stream still buffers its window, and a
  message's size is unknown before it is requested.
- An interceptor can close the call, but does not see parts. Linking it to a tracer costs a context per call.
- A tracer that throws a status takes the path of an oversized message, and costs two atomic additions per message (not
  measured). It won. gRPC does not document this use, so `UploadLimitTest` checks the status and the release.

Wrong guess: that `request(1)` leaves a second request of a unary call buffered, and the call open forever. The test
passed without the fix. gRPC 1.85 requests two messages itself and cancels the call, so only the test was kept.

Rewriting the last batch during recovery was the other option for the fsync error. A power loss during that rewrite
could tear a batch that was acknowledged.

Left open:

- The budgets count message bytes. An open call's own objects, and the rest of a receive buffer that a small message
  keeps alive, are bounded only by the 65,536 calls per connection.
- A stalled upload keeps its share of the budget until its deadline or the end of its connection.
- The number of client connections is limited only by file descriptors.
- The erasure does not happen if the process is killed between the failed fsync and that write.
- A refused second `DataDirectory.open` in the same JVM closes a channel of the lock file, which releases the first one's
  POSIX lock. A node opens its directory once.

Read without a finding: nothing interrupts a thread that uses a `FileChannel`; a segment gets its name only after its
size and header are synced; a full disk fails the zeroing or the write, which stops the node; a peer's queue is encoded
only while its channel is writable; DNS lookups run off the event loop. The NIO fallback of the transport was dead
code, because the gateway requires epoll, and was removed.

## Two gaps of the gRPC bound, closed later

| Gap | Fix | Test |
| --- | --- | --- |
| gRPC keeps a complete unary message until the half-close, and the tracer had already released it | The call's listener releases it, through the call's context. Handling the request in `onMessage` is no option: gRPC 1.85 calls that only at the half-close. | `UploadLimitTest` |
| Automatic tuning lets the window of each of 64 paused feeds grow to 8 MiB | A fixed window of 1 MiB, which allows 10 MB/s per connection at a round trip of 100 ms (derived) | None |
| Each feed could also keep 4 MiB and one batch of 16 MiB on the heap, 1.3 GB for all | The feeds share one limit | `GrpcServerTest` |
