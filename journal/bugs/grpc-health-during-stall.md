# The gRPC health service stayed SERVING while the event loop was stalled

**Found by** a model, from reading the code.

**Cause.** `/health/ready` checks the age of the loop's last sample at each request. The gRPC status was set only by a sample, and a stalled loop takes none.

**Fix.** Both now come from `findReadinessFailure`. Each sample schedules an update on another thread for the time at which it is 30 s old, which also reaches open `Watch` calls.

**Cost.** Four timer tasks a second.

**Test.** `HealthTest.grpcStatusFollowsAStallOfTheEventLoop`. It was not shown on a real process, because a signal stops all threads.
