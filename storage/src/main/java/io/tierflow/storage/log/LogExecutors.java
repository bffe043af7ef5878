package io.tierflow.storage.log;

import java.util.concurrent.Executor;

/** The executors of {@link WriteAheadLog#open}. */
record LogExecutors(Executor writer, Executor readPool, Executor backgroundPool) {}
