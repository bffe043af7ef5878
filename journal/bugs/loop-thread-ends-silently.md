# An exception ended a loop thread and left the node hung (fixed)

**Found by** a review of the code against Netty's sources. No trigger in production is known.

**Symptom.** After an exception outside a loop's own tasks, Netty logged a warning and ended the thread. All loops of that thread, Raft's too,
then accepted tasks and never ran them. If `epoll_ctl` failed while a loop moved to another thread, its remaining channels stayed unregistered.

**Cause.** `NettyEventLoop` guards tasks, but `LoopThread` also runs deferred tasks, channel events and moves. It assumed that an escaping exception ends the process.

**Fix.** The pool takes the node's fatal handler, and both paths call it. Closing only the failed channel was the other option for a move. It needs a second
way to close a channel that has no registration, for a failure that means that the kernel is out of memory or of epoll watches.

**Tests.** `LoopPoolTest.exceptionOutsideALoopsTaskReachesTheFatalHandler` and `channelThatCannotBeRegisteredAfterAMoveReachesTheFatalHandler`. Both hung before.
